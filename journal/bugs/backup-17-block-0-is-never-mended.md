# Block 0 was never mended

## Found by

A model that tested backups and restores on real processes.

## How it showed

After the store had lost a replica's first segment of indexes, the replica mended every block but 0, looked healthy, and each later backup was refused.

## Cause

The scrub read through the archive's caches, and every start puts block 0 in memory.

## Fix

[The scrub](../../crates/ledger/history/src/scrub.rs) reads each block from its slot, past both caches, and reads block 0 before every backup. A peer supplies it like any other.

## Tried and wrong guesses

Writing genesis again at the start would need its stored index read there, and a start must not wait for the store.

## Test

`block_0_is_mended_though_the_replica_answers_for_it_from_memory` in [damage.rs](../../crates/cli/tests/end_to_end/replicas/store/damage.rs) fails on 71001ba.

## Cost

One more block is read for each backup.
