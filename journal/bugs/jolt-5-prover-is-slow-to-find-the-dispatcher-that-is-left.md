# jolt-5: a prover was slow to find the dispatcher that was left

## Found by

A model that tested the whole cluster under faults.

## How it showed

Four of six dispatchers fell silent, among them both of the only prover's cell. The next receipt took 10.8 s, against a promise of 5 s.

## Cause

The prover looked every 2 s, and dialled one outsider at a time. Each silent one cost 3.5 s, and then 2 s more.

## Fix

A prover that loses its last link dials the outsiders 0.1 s apart, without waiting for any to fail, and stops when one takes it. It makes one such round, and then goes on every 2 s.

Dialling all at once, or always at that pace, was rejected: a pool that no gateway uses would then shake hands without end. Nor does a prover hurry at its start, when its own cell is about to answer.

## Test

`a_prover_whose_cell_falls_silent_tries_the_others_side_by_side`, among the pool's tests on real sockets.

## Cost

When both dispatchers of a cell restart, its provers go to others at once, and are called back afterwards. Each may shake hands with a few more than it needs.
