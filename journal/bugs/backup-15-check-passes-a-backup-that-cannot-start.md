# `backup check` passed a backup that lacked a file of its checkpoint

## Found by

A model that tested backups and restores on real processes.

## How it showed

`save`, `check` and `restore` all passed a backup from which no replica could start. A running replica that lacked such a file made no backups and said nothing. A leftover `accounts-12345678.unfinished` was called damage.

## Cause

Each file that the *backup* listed was checked, against eight digits at the end of its name. Nobody asked the checkpoint which files it needs.

## Fix

[The verifier](../../crates/ops/backup/src/verify.rs) fetches `ledger/` and has the checkpoint verify itself, as a replica does with a peer's. Unfinished files are not saved.
[A running replica](../../crates/ledger/history/src/save.rs) raises an alarm for a file that is missing while its manifest is still there, and checks each file's checksum on the very bytes that it uploads.

## Tried and wrong guesses

- Comparing the two lists and the checksums as the pieces stream by needs no room, but would be a second definition of a sound checkpoint, and blind to a file whose pages are wrong under a right checksum.
- A replica whose log goes back to genesis starts without any checkpoint, so such a backup is still restored with `--allow-damage`.

## Test

`a_backup_that_lacks_a_file_of_its_checkpoint_is_not_whole` in [verified.rs](../../crates/cli/tests/end_to_end/replicas/store/verified.rs), `what_a_kill_leaves_unfinished_is_no_damage`, and `a_replica_that_has_lost_a_file_of_its_checkpoint_says_that_it_makes_no_backups` in [damage.rs](../../crates/cli/tests/end_to_end/replicas/store/damage.rs) fail on 71001ba.

## Cost

`save` and `check` need room for one checkpoint in `TMPDIR`.
