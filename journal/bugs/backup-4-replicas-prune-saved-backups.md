# Running replicas deleted backups that were saved into their store

## Found by

A model that tested backups and restores on real processes.

## How it showed

Backups that `backup save` had put in the replicas' own store folder lost their pieces within a minute, and their manifests within seven, with no alarm.

## Cause

A replica took every backup with its index in the name for its own, and swept each folder of pieces that those named.

## Fix

[A writer](../../crates/ledger/history/src/prune.rs) is a running replica or `backup save`, and prunes only manifests of its own kind. A replica does not write over a saved backup of the same block.

## Tried and wrong guesses

- Names of their own for saved backups would hide them from earlier releases.
- Refusing a save whose name an automatic backup has would make the operator start and stop the replica for nothing. The saved one holds all that the other did and has been verified, so it takes its place.

## Test

`running_replicas_leave_the_backups_alone_that_were_saved_into_their_store` in [verified.rs](../../crates/cli/tests/end_to_end/replicas/store/verified.rs) fails on 71001ba.

## Cost

One more read for each backup. A replica that still runs an earlier release goes on deleting them, so save into its store only after all are upgraded.
