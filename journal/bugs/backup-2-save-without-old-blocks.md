# `backup save` said "Saved" without the old blocks, and deleted the good backup

## Found by

A model that tested backups and restores on real processes.

## How it showed

With the replica's store not mounted, `backup save --keep 1` exited 0 and pruned the earlier backup. The new one lacked every block that had left the disk.

## Cause

A segment of which no piece was listed counted as copied. Nothing checked the store's mark, and nothing read the backup before the pruning.

## Fix

[`save`](../../crates/ops/backup/src/save.rs) checks the mark, and runs [the verifier](../../crates/ops/backup/src/verify.rs) of `check` and `restore` over every file and block of the copy. Only then does it write the manifest and prune.
`--allow-damage` saves what there is, and deletes and replaces nothing.

## Tried and wrong guesses

- Requiring every segment in `store-segments` would refuse sound replicas: a segment is rightly missing once a peer has supplied its blocks. Only reading the blocks decides.
- A plain refusal would have left no way to copy a sole survivor that has one bad old block, which is why the flag exists.
- The verifier could pass on a segment that an earlier save had left in the folder, but that a damaged `store-segments` no longer names, and that a restore therefore leaves behind. It now reads only the named ones.
- The first verifier always asked for block 0. Saving a replica after each of 40 random kills showed that it refused one which had synced no block yet, though its log held them all.

## Test

`a_save_that_lacks_the_old_blocks_fails_and_deletes_no_backup` in [verified.rs](../../crates/cli/tests/end_to_end/replicas/store/verified.rs) fails on 71001ba. So does the search of failing reads in [search.rs](../../crates/cli/tests/end_to_end/replicas/store/search.rs).

## Cost

A save reads the whole backup back, so it takes as long as `backup check` on top of the copy. It releases the replica before that, and says so. A script that starts the replica only when the command ends has a longer stop.
