# drill-6: `replicas move` is refused while the others wait for that replica

**Found by** a model that tested restores and resumes.

**How it showed.** One machine of three was gone, and the other two restarted. They waited for it at the gate, and `tally replicas move` failed, though the manual named it for this wait.

**Cause.** A move is ordered through the ledger, which is what waits.

**Fix** ([early.rs](../../crates/ops/cluster/src/replicas/early.rs)). If no replica serves, all the others answer and [run this release](relic-1-early-move-beside-an-old-replica.md), and some wait for that one, the command signs the charter, gives it to them, and writes the folder. It then fails with the step that an unconfirmed move already had: start the folder, and run this again.
The repeat, or any other change of keys from that folder, orders the charter. It has the very next serial, so the ledger ignores it if its log held another. The repeat then makes the move anew.

**Weighed, and not built.**

- The waiting replicas could be told only the address, with no charter. An old machine that was merely cut off would come back beside the new one, and each could make a majority with one of the others.
- The first call could succeed. Its charter would then stay out of the ledger until somebody changed a key.

**What remains.** If a second replica is silent, the command refuses. The silent replicas may be serving behind a cut, and the charter would shut out the only disks that have their blocks. It also refuses if this folder has spent a serial that the replicas do not show, since their logs may hold that charter. Empty replicas at the old addresses end either wait.

**Tests.** `a_replica_is_moved_while_the_others_wait_for_it` and the two after it in [moves.rs](../../crates/cli/tests/end_to_end/key_changes/moves.rs) fail without the fix. They cover a mistyped address, a lost folder, and another charter under the same serial.
`test_a_replica_is_moved_while_only_one_of_three_answers` in [test_servers.py](../../tests/known-issues/test_servers.py) is expected to fail.

**Cost.** Each move asks for the nodes' status once more.
