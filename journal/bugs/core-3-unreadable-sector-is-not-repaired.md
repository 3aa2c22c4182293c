# An unreadable sector in the ledger or the log kept a replica from ever starting

## Found by

A model that tested the core, with a preloaded library that fails the reads of one sector.

## How it showed

With `EIO` in `ledger/accounts-*.run` or in a payload of the log, the replica exited at each start and repaired nothing. The same sector filled with zeros was repaired.

## Cause

The ledger and the log each had a list of their own of what counts as damage, and neither had `EIO`.

## Fix

Both use the shared definition, confirmed by a second read. Since replicas on shared storage can all meet `EIO` at once, and it may pass, no repair for it destroys anything by itself:

- A payload that the checkpoint covers is dropped from the log at once.
- For any other part of the log, the replica waits as `damaged` with its log whole. It sets that aside only when a majority with sound disks admits it.
- The ledger is set aside as before, and each start takes it back if it reads well again and nothing has replaced it.
- While it waits for either reason, the replica starts over every 10 s, so a fault that passes ends the wait.

## Tried and wrong guesses

Cutting the log at the unreadable sector, as at a bad checksum, is the obvious fix. It turns a storage outage of a few seconds into [the loss of committed blocks](core-7-passing-read-error-cuts-the-log.md).
A second read is no guard against that, since it comes microseconds after the first.

## Test

`a_replica_with_an_unreadable_checkpoint_or_log_rebuilds_it` and `replicas_that_all_cannot_read_for_a_while_lose_nothing_and_go_on_by_themselves` in [faults.rs](../../crates/cli/tests/end_to_end/replicas/faults.rs). Both fail on the earlier program.

## Cost

One unreadable sector costs the whole log after the checkpoint, which a peer sends again. A start that finds a ledger set aside and none in its place reads that one through.
