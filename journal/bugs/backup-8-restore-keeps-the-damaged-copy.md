# A restore left the replica on the store's damaged copy of the old blocks

## Found by

A model that tested backups and restores on real processes.

## How it showed

A whole saved backup was restored while the store's objects had rotted. The restore read the saved blocks and passed, and no replica could then serve them.

## Cause

Pieces whose size the store already had were skipped, so the copy that was checked was not the one that the replica would read.

## Fix

[A restore](../../crates/ops/backup/src/restore.rs) compares each piece with the store's, mends it from the records that pass their checksums, and only then reads the blocks, through the replica's own store.

## Tried and wrong guesses

Writing the saved copy over whatever differs would mend this case and cause its mirror image, since a restore reads only a sample of the saved blocks. [The rule for growing segments](backup-13-rot-overwrites-the-stores-good-copy.md) serves both.

## Test

`a_restore_from_a_saved_backup_mends_the_stores_copy_of_the_old_blocks` in [verified.rs](../../crates/cli/tests/end_to_end/replicas/store/verified.rs) fails on 71001ba.

## Cost

A restore from a saved backup reads both copies of the old blocks that the store already has, where it read neither.
