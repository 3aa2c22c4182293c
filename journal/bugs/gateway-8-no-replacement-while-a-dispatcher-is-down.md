# While a dispatcher was down the scaler replaced no prover

## Found by

A model that tested the gateway and the pool.

## How it showed

A dispatcher and the scaler's only prover were killed together, and the provider still listed the node. After 95 s nothing had been ordered and no payment had committed.

## Cause

An absent node might be serving the silent dispatcher, so its clock was restarted at every tick. It then always counted as capacity that had been away for under 10 s.

## Fix

The doubt now only puts off stopping a node. The dispatchers that answer must have the nodes that their present load asks for, and `min_nodes`, whatever may be behind a silent one. If `max_nodes` leaves no room for that, nodes that have long been absent are stopped after all.

## Tried and wrong guesses

Ending the doubt after 10 s would replace, and then stop undrained, half of a working pool whenever only the scaler's link to a dispatcher fails. An existing test forbids that. The load tells the two cases apart: if the dispatcher is really dead, its share arrives at the others.

## Test

`nodes_that_died_with_a_dispatcher_are_replaced_while_it_is_down` in [machine.rs](../../crates/pool/scaler/tests/machine.rs). It failed before the fix.

## Cost

While only the scaler is cut off from a dispatcher, a pool that `min_nodes` or the forecast sizes can be ordered larger than it needs to be. It shrinks when the dispatcher answers.
