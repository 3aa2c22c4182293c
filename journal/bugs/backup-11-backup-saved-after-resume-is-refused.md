# A backup that was saved just after a resume was refused as too old

## Found by

A model that tested backups and restores.

## How it showed

The manual says to save a backup after a resume. One saved within a minute or two could not join.

## Cause

The replica took its chain from its last checkpoint, which was still from before the loss.

## Fix

A saved backup keeps the label of [the disk from before a loss](backup-1-disk-from-before-a-loss.md), which is written before the new chain's first entry.

A model that read the code later suspected the backups that 71001ba had already saved. It named them after the archive's last synced block, so that of a replica killed just after a resume has the chain before.
With the real 71001ba, a restore refused one beside the running replicas. A restore now takes the chain of a saved backup with no label from its checkpoint and its log, and `backup check` prints that chain too.

## Tried and wrong guesses

Writing a checkpoint at each resume would only have narrowed the window.

## Test

`a_backup_saved_before_any_checkpoint_shows_the_resume_joins` in [histories.rs](../../crates/cli/tests/end_to_end/replicas/restores/histories.rs). It failed against the program of 71001ba.
`a_backup_that_71001ba_named_after_the_chain_before_a_resume_joins` in [logged.rs](../../crates/cli/tests/end_to_end/replicas/store/logged.rs) fails on 1c8e7297.

## Cost

A restore reads every manifest, and the log of each saved backup that has no label.
