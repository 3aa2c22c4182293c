# finale-1: naming most replicas splits the chain if they have gone back to 447d41e

**Found by** a model that tested the fix of [latch-2](latch-2-removing-named-older-replicas-splits-the-chain.md), on real processes. Like that bug, it came with the fix of warden-3.

**How it showed.** Five replicas were upgraded, and a command saw that but was refused for another reason. Three went back to 447d41e, and `replicas remove` named them by `--without`. They went on as a majority, and the other two diverged. After a resume, the payee had 2 of 174 payments with receipts.

**Cause.** latch-2's count of unseen replicas was skipped once the operator's folder had seen them all upgraded. Before `--without`, a replica that had gone back gave itself away by answering.

**Fix.** [A named replica counts as unseen](../../crates/ops/cluster/src/charters.rs) whatever the folder has recorded, so no order passes over half of them or more.

**Not taken.** Recording the upgrade only once a charter holds would mend these steps, but would still trust an old sight of replicas that the command has just been told not to ask.

**Test.** `no_order_passes_over_most_replicas_although_all_were_once_seen_upgraded` in [blind.rs](../../crates/cli/tests/end_to_end/key_changes/blind.rs) fails without the fix.

**Cost.** Half of the listed replicas or more cannot be named in one command.
