# porter-4: a stall sent a cell's accepted payments away without its provers

## Found by

A model that tested gateways, the pool and the kernel.

## How it showed

A cell's two dispatchers stood still for 2 s in a long queue. No prover was lost, and 145 to 266 of about 3,400 accepted payments expired.

## Cause

Their jobs joined the other cell's lines whether they fitted or not. The first cell came back empty, and promised its slots to new payments.

## Fix

A line that needs more than its slots closes every line, and hands its first jobs to the others. See [The lines share the pool](../lines-share-the-pool.md), which has the options too.

## Test

`every_promise_is_kept_through_random_faults`, in [promises.rs](../../crates/pool/prover/tests/limping/promises.rs). It failed on 9 of 32 seeds before.

## Cost

Fewer payments hear `accepted` after a fault, and promised jobs may cross the links again.
