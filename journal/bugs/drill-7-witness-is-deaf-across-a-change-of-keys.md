# drill-7: no witness was heard after a rollback to before a change of replicas' keys

**Found by** a model that tested the fixes to restoring and histories. It is a gap in [the witnesses](ledger-1-rollback-goes-unrecorded.md), which 71001ba does not have at all.

**How it showed.** A replica got new keys, or two were added. Snapshots of the replicas' whole folders from before that were put back. Nobody was held, and the gateways went back from block 188 to block 82 and gave a receipt on that fork.
Once the fork had passed the old keys' last height, `tally status` missed the loss too.

**Cause.** Each side checked the other's header by its own charter alone, and took one that failed for none. The replicas did not know the key that signed a gateway's last block. The operator's charter had ended the keys that signed the replicas' tip.

**Fix.**

- A gateway or dispatcher sends its charter with its last block, and keeps both in one file, since `charter.json` is saved up to a second later.
  The replica checks the header by that charter, unless its own is newer. The rules that then declare a loss are unchanged.
- The operator's folder takes a tip that only the replica's own charter proves, if no replica gives another. It compares that chain with its block as before, but never remembers such a tip.

A replica that shows a block to its peers already sent its charter.

**Weighed, and not built.**

- The replica could follow the shown charter. But it may be a drill's, which would end production's keys for good.
- Any signed charter could count. Then keys that were stolen and replaced could stop the network again, with an old charter.
- The replica could refuse a follower whose header it cannot check. A torn `last-block` would then shut that follower out for good.
- The charter could travel beside the header, in the call's metadata. It may be 48 KiB, which is over the limit for those.

**Tests.** `a_gateway_shows_a_lost_change_of_keys` and `the_operators_folder_shows_a_lost_change_of_keys_once_the_old_ones_have_ended` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs) fail without the fix.
last_block.rs has the kill before the charter is saved, forged charters and replaced keys.
Its first test fails when the replica ignores the shown charter, and when the file lacks it. Its second fails when an older charter counts.

**Cost.** A new field in the request for the feed, which 71001ba ignores. After a change of keys, the unsynced write for each block also holds the charter.
