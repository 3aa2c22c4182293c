# heron-1: a claim from a receipt stops a ruled account's other devices while the store is down

**Found by** a model that tested the fixes to ruled accounts' records. Its report comes first.

**Rank 2** (stops payments). **New in c963e23f**: 9177c209 passes the same script.

**Promise.** guarantees (When Tally waits): "A read needs an old block from an object store that is down ... Payments go on". birch-7's journal entry names the wait as a cost, but the guarantee still stands.

**Steps.** A ruled account has two devices. One runs `claim --receipt` for a payment whose block is only in the store by now (here a wrongly sealed one, so the other does not hold the note). The store goes down, and replicas and gateway restart in turn to empty the caches. The device that claimed pays. The other's `pay` exits 3, `unknown`, "no replica has answered in time". It commits once the store is back. The claim's own block is on disk, and 9177c209 pays at once.

**Seen** in 2 of 2 runs with the restart. `--control` (store up) and 9177c209 are right. Without the restart it did not show.

**Cause** (read). `finish_walk` settles nothing until `NotePaths` has dated the note, and `account_refused` lets only `NotHereYet` pass. `UNAVAILABLE` is retried for ever. So the device cannot build any transaction, which by the code includes a veto or a rotation (not run).

**Fix, suggested.** Go past the claim and date the note later. Or treat `UNAVAILABLE` like `NotHereYet`, which brings birch-7 back during outages.

**Later.** With a rightly sealed payment it did not show in one run, so it seems to need a note that no mailbox shows.

## The fix

The walk no longer waits for dates. It goes past the claim, and puts the note on a saved list, which [a lane of its own](../../crates/wallet/machine/src/machine/dates.rs) dates from the note's block. No false date reaches the file, so birch-7 stays fixed.

birch-7's entry had turned this down, because every reader of the file would have to know of the list. But they all know one such state already: a note that another device has claimed, and that the mailbox has yet to show. They ask `read_up_to`, which now ends at the first undated note. A sync waits for the list, as it does for the mailbox.

Treating `UNAVAILABLE` like a block that is gone was the other option. It would let a thief's date count in any outage of the store.

**Test.** `a_claimed_note_whose_block_is_in_a_store_that_is_down_stops_no_payment_and_gets_its_true_dates` in [annexes.rs](../../crates/wallet/machine/tests/machine/members/annexes.rs), which failed before the fix, and the store's `no_reader_goes_past_a_note_that_waits_for_its_dates`. The script that found the bug now finds the product right.

**Cost.** One more setting in the wallet's file. What begins with a sync, such as `balance`, `claim`, a payout or a rotation, still waits for the store, as it does for an unread note in an old block. A payment under a new key does not, and nor does a veto.
