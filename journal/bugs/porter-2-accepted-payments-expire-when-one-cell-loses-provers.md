# porter-2: accepted payments expired when one cell lost provers

## Found by

A model that tested gateways, the pool and the kernel.

## How it showed

With four dispatchers in two zones and a queue, 5 of one zone's 8 provers were killed. That left 69% of the slots, yet about 200 of 3,350 accepted payments expired, while the other cell accepted and proved later ones.

## Cause

Each line's margin was of its own slots. Provers move only within a cell, and jobs moved only to free slots, of which a short pool has none.

## Fix

A line that needs more than its slots closes every line, and hands its first jobs to the others. See [The lines share the pool](../lines-share-the-pool.md), which has the options too.

## Test

`every_promise_is_kept_through_random_faults`, in [promises.rs](../../crates/pool/prover/tests/limping/promises.rs). It failed on 9 of 32 seeds before.

## Cost

Fewer payments hear `accepted` after a fault, and promised jobs may cross the links again.
