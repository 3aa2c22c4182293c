# porter-10: an idle dispatcher's share kept provers from the longer queue

## Found by

A model that tested gateways, the pool and the kernel.

## How it showed

One of three dispatchers restarted in a long queue, and later 10 of 36 provers died. One line had 8 slots for 2,050 jobs and another 18 for 2,150. About 400 accepted payments expired.

## Cause

Slots are shared by the gateways' demand, in which the idle dispatcher still counts for a third. A queue's length could forbid a move of provers, and never cause one.

## Fix

A line that needs more than its slots closes every line, and hands its first jobs to the others. See [The lines share the pool](../lines-share-the-pool.md), which has the options too. The sharing of provers is unchanged.

## Test

`every_promise_is_kept_through_random_faults`, in [promises.rs](../../crates/pool/prover/tests/limping/promises.rs). It failed on 9 of 32 seeds before.

## Cost

Fewer payments hear `accepted` after a fault, and promised jobs may cross the links again.
