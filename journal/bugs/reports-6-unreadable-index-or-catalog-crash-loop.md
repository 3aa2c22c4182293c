# An unreadable sector in the log's index or the archive's catalog kept a replica from ever starting

## Found by

A model that tried other systems' public bug reports on this one.

## How it showed

With `EIO` in the last sector of the newest `log/index/*.wal`, or the first of `archive/chain` or `archive/catalog`, every start ended with that error.

## Cause

The log copied the index as evidence before cutting it, and the copy read the bad sector. The archive wrote its preamble again if it failed its checksum, but not if it could not be read.

## Fix

The archive treats an unreadable preamble as a bad one. The log's index is no longer cut for an unreadable sector: it takes [the same way as any other part of the log](core-3-unreadable-sector-is-not-repaired.md).

## Tried and wrong guesses

Copying what can be read and then cutting was suggested. The cut would drop the vote and the newest entries, on every replica if they share the fault.

## Test

`a_replica_with_an_unreadable_checkpoint_or_log_rebuilds_it` in [faults.rs](../../crates/cli/tests/end_to_end/replicas/faults.rs) covers the index, and fails on the earlier program.
`a_replica_starts_although_its_archives_chain_or_catalog_is_unreadable` covers the archive, and fails when an error in reading the preamble ends the start again.

## Cost

None beyond that of the other fix.
