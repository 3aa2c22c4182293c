# No resume after a removal

## Found by

A model that tested backups and restores.

## How it showed

Five replicas became three, and a backup of the five was restored. The resume never returned.

## Cause

The same as in [the backup from before a removal](operator-3-backup-from-before-a-removal-never-resumes.md).

## Fix

See there.

## Tried and wrong guesses

See there.

## Test

`a_backup_of_five_replicas_is_resumed_by_the_three_that_stayed` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs). It failed against the program of 71001ba.

## Cost

None of its own.
