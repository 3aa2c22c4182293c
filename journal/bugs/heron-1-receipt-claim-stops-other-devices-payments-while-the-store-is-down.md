# heron-1: a claim from a receipt stops a ruled account's other devices while the store is down (open)

**Found by** a model that tested the fixes to ruled accounts' records. Its report comes first.

**Rank 2** (stops payments). **New in c963e23f**: 9177c209 passes the same script.

**Promise.** guarantees (When Tally waits): "A read needs an old block from an object store that is down ... Payments go on". birch-7's journal entry names the wait as a cost, but the guarantee still stands.

**Steps.** A ruled account has two devices. One runs `claim --receipt` for a payment whose block is only in the store by now (here a wrongly sealed one, so the other does not hold the note). The store goes down, and replicas and gateway restart in turn to empty the caches. The device that claimed pays. The other's `pay` exits 3, `unknown`, "no replica has answered in time". It commits once the store is back. The claim's own block is on disk, and 9177c209 pays at once.

**Seen** in 2 of 2 runs with the restart. `--control` (store up) and 9177c209 are right. Without the restart it did not show.

**Cause** (read). `finish_walk` settles nothing until `NotePaths` has dated the note, and `account_refused` lets only `NotHereYet` pass. `UNAVAILABLE` is retried for ever. So the device cannot build any transaction, which by the code includes a veto or a rotation (not run).

**Fix, suggested.** Go past the claim and date the note later. Or treat `UNAVAILABLE` like `NotHereYet`, which brings birch-7 back during outages.

**Later.** With a rightly sealed payment it did not show in one run, so it seems to need a note that no mailbox shows.

## What became of it

There was no time for a fix. The change that caused it stays, since birch-7 gave wrong answers. [The known issues](../../docs/known-issues.md) lead to its test.
