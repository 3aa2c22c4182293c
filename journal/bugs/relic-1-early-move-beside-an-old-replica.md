# relic-1: a move beside a waiting replica of 71001ba makes two majorities

**Found by** a model that tested rolling upgrades. It came with the fix of [drill-6](drill-6-move-is-refused-at-the-gate.md), and was in no release.

**How it showed.** One replica hung, one restarted on this release, and the third still ran 71001ba. The hung one was moved and its new folder started. After a partition, the old process and the third replica committed other blocks, and a wallet spent its money twice.

**Cause.** We assumed that a replica takes a charter from whoever polls it. 71001ba does not, so it never learned that the old process was shut out.

**Fix.** [The command](../../crates/ops/cluster/src/replicas/early.rs) signs nothing unless every other replica answers and runs this release. A majority is not enough: of five, a silent one may run 71001ba and lead the old process.

**Test.** `an_early_move_needs_every_other_replica_on_this_release` pins the rule. The find's script, on real processes, now ends with the move refused.

**Cost.** Of five replicas with two gone, neither can be moved while the rest wait.
