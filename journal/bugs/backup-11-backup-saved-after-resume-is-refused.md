# A backup that was saved just after a resume was refused as too old

## Found by

A model that tested backups and restores.

## How it showed

The manual says to save a backup after a resume. One saved within a minute or two could not join.

## Cause

The replica took its chain from its last checkpoint, which was still from before the loss.

## Fix

A saved backup keeps the label of [the disk from before a loss](backup-1-disk-from-before-a-loss.md), which is written before the new chain's first entry.

## Tried and wrong guesses

Writing a checkpoint at each resume would only have narrowed the window.

## Test

`a_backup_saved_before_any_checkpoint_shows_the_resume_joins` in [histories.rs](../../crates/cli/tests/end_to_end/replicas/restores/histories.rs). It failed against the program of 71001ba.

## Cost

None of its own.
