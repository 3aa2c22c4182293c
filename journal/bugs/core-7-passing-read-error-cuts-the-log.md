# A passing read error at a start cut a sound log

## Found by

A model that tested the core, by failing single system calls of real replicas.

## How it showed

One `read` of the log's index failed with `ENOMEM`. The replica cut that file to nothing, with its vote. When all replicas met the error, committed blocks were gone.

## Cause

`cut_torn_tail` took every error that raft-log reported for a damaged record.

## Fix

[The repair](../../crates/ledger/consensus/src/disk/repair.rs) cuts only at a record that is malformed or short, and only if a second reading of the index finds damage too.
Any other error stops the start, and deletes nothing.

## Tried and wrong guesses

Passing raft-log's error to `is_damage` is not the whole answer. raft-log rebuilds each error from its kind and text, which loses the system's code, so an unreadable sector looks like any passing error.
The repair reads the file itself to tell them apart: see [unreadable sectors](core-3-unreadable-sector-is-not-repaired.md).

## Test

`a_passing_error_on_every_replicas_log_cuts_nothing` in [faults.rs](../../crates/cli/tests/end_to_end/replicas/faults.rs). On the earlier program it fails with "cut its log".

## Cost

A start that finds damage reads the index once more.
