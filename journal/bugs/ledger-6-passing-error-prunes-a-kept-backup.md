# One passing error made a pruning destroy a backup that was to be kept

## Found by

A model that followed up other tests' leads and the journal, on real processes.

## How it showed

One failed `stat` of a manifest during `backup save`, or one 404 to a running replica, and that backup stayed listed but had lost its pieces.

## Cause

The sweep deleted every piece that no manifest *that it had read* named. The folder client's listing silently leaves out an entry that it cannot `stat`.

## Fix

[A folder's listing](../../crates/ledger/history/src/folder.rs) reports its errors. [Each writer](../../crates/ledger/history/src/prune.rs) records the backups that it keeps in `pieces/WRITER/kept`, and sweeps only if it has read that record, and every backup that the record or the listing names.
A backup that cannot be read does not count among those kept, so it pushes no sound one out.

## Tried and wrong guesses

- Deleting only the pieces of the manifests being deleted is not safe either, since a hidden backup may share them. It also never frees what a warm-up or a killed upload leaves.
- Reading and listing twice handles one false answer, but not a store that hides an object for some seconds. Only knowing what should be there does.

## Test

`a_backup_that_is_out_of_sight_during_a_pruning_keeps_its_pieces` in [verified.rs](../../crates/cli/tests/end_to_end/replicas/store/verified.rs) fails on 71001ba. [search.rs](../../crates/cli/tests/end_to_end/replicas/store/search.rs) hides and garbles manifests and listings under running replicas.

## Cost

One small object more for each writer, which earlier releases ignore or delete. The first pruning after an upgrade frees no pieces. Nor does any while a kept manifest is unreadable, until it is deleted or seven newer ones exist.
