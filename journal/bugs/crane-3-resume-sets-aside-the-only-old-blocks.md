# crane-3: a resume sets aside the only disks that have an old block

**Found by** a model that tested the operator's tools. The fix of [backup-10](backup-10-restored-backup-loses-to-held-disks.md) caused it.

**How it showed.** All replicas were rolled back, and one was given a newer backup with one rotten old block, or a disk that had yet to fetch its old blocks. The resume went on from that one. The others' copies lay unread in `data/replaced/`, and an old payment could not be claimed.

**Cause.** The resume took a disk that has another's last payment for one that has all before it.

**Fix.** Where no peer has a block, a replica [reads it from what was set aside](../../crates/ledger/replica/src/salvage.rs), and from the segments that that has in the store. It is checked like a peer's, so no block of another history gets in.

**Weighed, and not built.** The resume could refuse a disk with gaps. That misses rot which nobody has met yet, and leaves a choice between the old blocks and the newest payments.

**Test.** `an_old_block_that_only_the_replaced_disks_have_is_kept` in [histories.rs](../../crates/cli/tests/end_to_end/replicas/restores/histories.rs) fails without the fix.

**Cost.** `replaced/` must be kept until no replica lacks a block. A later resume that replaces the same disk still deletes it.
