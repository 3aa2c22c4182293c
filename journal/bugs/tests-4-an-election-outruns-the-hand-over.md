# The test of a limping leader failed if an election came first

## Found by

A run of the whole CI, on code that had passed it an hour before.

## How it showed

`a_leader_that_is_frozen_nine_tenths_of_the_time_hands_over` gave up after a minute, with no hand-over in the leader's log. Eight copies at once on a busy machine failed in 3 runs of 16.

## Cause

The test lets the leader run for 10 ms in each 100. If it gets no core in those 10 ms, it is silent for 200 ms, and its followers elect another. All three logs showed that, within a second of the first freeze. It is what the manual says they do. The test then went on freezing a follower, which has no lead to hand over.

## Fix

The test was wrong. It now freezes whichever replica leads. An election does not count: a frozen leader must still hand over by itself, within the same minute and under the same freezes, and every replica must still say why.

## Tried and wrong guesses

The first guess was that the followers were kept waiting too, so that nobody counted as slow. The logs ruled that out.

Passing on an election too would have been simpler, but the test would then pass with no hand-over in the product at all.

The first version still counted a winner that yields the lead to catch up. [A review](../changed-tests-4.md) found that, and it no longer does.

## Test

[limping.rs](../../crates/cli/tests/end_to_end/replicas/limping.rs). It passed in 50 runs of 50, ten at a time on three cores of the same busy machine.

## Cost

None.
