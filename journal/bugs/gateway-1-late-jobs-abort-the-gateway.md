# Any account holder could abort a quiet gateway

## Found by

A model that tested the gateway and the pool.

## How it showed

About once a block, a payment went to one gateway, and 50 ms later its copy went to the other with a patience of 100 ms. After 82 blocks the second aborted: `overflow when adding durations`.

## Cause

A gateway keeps back part of each job's time for its commit. A job that ran out of time counted as having needed the present estimate, `smoothed + 4 * variation`, so the estimate fed on itself and grew 1.75 times a block.

## Fix

In [margin.rs](../../crates/gateway/machine/src/jobs/margin.rs) every sample and the result are bounded by 4 s. A job whose patience was too short for a calm proof and commit is no sample. The figure is forgotten after 8 s with no sample.

## Tried and wrong guesses

- Saturating the arithmetic would have stopped the abort, and left a figure that halves every other wallet's time. The bound is on what goes in.
- Leaving out short patiences is not enough alone: a caller can choose 700 ms, or have a child wait for its parent. The test has both patiences.
- Taking the feedback out was ruled out. In a lasting overload late jobs are the only samples, and the margin has to grow on them ([overload.rs](../../lab/sim/src/overload.rs)).

## Test

`jobs_that_are_late_in_every_block_neither_abort_the_gateway_nor_cost_others_their_time` in [setbacks.rs](../../crates/gateway/machine/tests/rules/setbacks.rs). It failed before the fix.

## Cost

Commits that take over 4 s are no longer allowed for in full. A caller who tries can still cost a quiet gateway's other jobs their last 3.7 s, while it keeps trying.
