# anvil-4: a damaged checkpoint is mended only after more blocks, which wait for it

**Found by** a model that tested the core. It is a gap in the fix of [core-1](core-1-damaged-checkpoint-is-sent.md).

**How it showed.** One replica was down, and another needed the leader's checkpoint, which had a flipped bit. The leader withheld it until its next one, and no block could commit before that follower had it.

**Cause.** Only a new block ordered a checkpoint.

**Fix.** A replica with damage also [writes one](../../crates/ledger/replica/src/checkpoint/mod.rs) whenever its tip has stood still for 5 s.

**Weighed, and not built.** Writing one at once, whatever the tip does, would rewrite the ledger without pause on a working network while an old era cannot be mended.

**Test.** `a_rotten_checkpoint_is_mended_although_blocks_wait_for_the_follower_that_needs_it` in [disks.rs](../../crates/cli/tests/end_to_end/replicas/disks.rs) fails without the fix.

**Cost.** While blocks stand still and the damage cannot be mended, the checkpoint is written again every 5 s.

## A replica that had restarted asked with no pause

The same model saw each of two such replicas log about 400 lines a second. With no leader, a replica in the rejoin gate copies from a peer. When that peer withheld its checkpoint, the gate polled again at once, found the same source, and was refused again.

It now [waits 100 ms](../../crates/ledger/consensus/src/gate/shell.rs) after a copy that has failed, which is also the cost. `a_replica_pauses_before_it_asks_again_for_a_withheld_checkpoint` in [cases.rs](../../crates/ledger/consensus/src/sim/cases.rs) fails without that.
