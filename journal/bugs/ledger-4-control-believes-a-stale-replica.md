# ledger-4: `tally control` says "In force" of a freeze that it never ordered

**Found by** a model that followed up other tests' leads on the ledger.

**How it showed.** With one follower cut off from its peers, `unfreeze && freeze` printed "In force" twice, and the account was not frozen.

**Cause.** The command took the first replica's answer, and ordered nothing if that showed the control. A replica that is cut off serves its last block for 1.5 s more.
The height and the folder's record then came from a second read, which could be older still.

**Fix** (`crates/ops/cluster/src/controls.rs`). A control is always ordered, under a serial above every one that the folder has signed or seen. Only an answer whose serial has reached that one confirms it,
and the height and the record come from that answer. `revoke` and `upgrade` took their heights from a second read too, and no longer do. Every read of the operator's now takes the highest answer of a majority.

**Tried and wrong guesses.**
- A majority's answer alone is not enough. The operator may reach only the stale replica, and refusing then would stop an urgent freeze. The serial decides; the majority only keeps `control show` from going backward.
- Keeping the highest height in the folder, as the report suggested, breaks after a loss of blocks, when heights fall. Serials go on rising across a resume.

**Test.** `a_replica_that_is_behind_cannot_confirm_a_control` serves old rules in one replica's place while the other two are paused. It fails on 71001ba.

**Cost.** A control that already holds takes a block, and is listed by `tally audit`. A read waits up to 0.5 s for a majority.
