# `backup save` reused a piece that had rotted in its folder

## Found by

A model that followed up other tests' leads and the journal, on real processes.

## How it showed

After one bit had flipped in the folder, every later save said "Saved" of a backup that could not be restored.

## Cause

A piece counted as stored if its name and size were listed.

## Fix

If [the new backup fails its verification](backup-2-save-without-old-blocks.md), [`save`](../../crates/ops/backup/src/save.rs) copies once more, comparing every piece and segment, and verifies again. That mends the older backups that share them too.

## Tried and wrong guesses

Comparing every reused piece during the first copy would keep the replica stopped for a reading of all its data, which is what `--warm-up` is there to avoid.

## Test

`a_save_writes_again_what_has_rotted_in_its_folder` in [verified.rs](../../crates/cli/tests/end_to_end/replicas/store/verified.rs) fails on 71001ba.

## Cost

The second copy needs the replica stopped. If it has been started meanwhile, the command fails and says so.
