# drill-6: `replicas move` is refused while the others wait for that replica (open)

**Found by** a model that tested restores and resumes.

**How it showed.** One machine of three was gone, and the other two restarted. They waited for it at the gate, and `tally replicas move` failed, though the manual named it for this wait.

**Cause.** A move is ordered through the ledger, which is what waits.

**Not fixed.** The manual, `tally status`, and the refusal of any change of the replicas name the step that works: start an empty replica at the old address, and move it afterwards.

**Tried, and undone: an early move.** If no replica served and some waited for that one, the command signed a charter with the very next serial, gave it straight to the waiting replicas, and wrote the new folder. A repeat of the command ordered the charter later.
It ended the wait, and passed three tests. But the gate assumes that one process runs as each replica, and only that charter kept the old one out. Until the ledger had it, nothing made it last:

| The old process came back in when | Seen |
|---|---|
| A waiting replica ran 71001ba, which takes no charter from a caller | [relic-1](relic-1-early-move-beside-an-old-replica.md): a fork and a double spend |
| The waiting replicas restarted without `charter.json`, as under the chart | [relic-4](relic-4-early-move-is-forgotten-at-a-restart.md): a fork of the log |
| The log held another charter under the same serial, and one more followed it | By a model that read the change, below |

For the last, two charters that knew nothing of the move were signed and ordered after it. The replicas took the second, which retired neither certificate. The old process was started, and the others answered its polls while the new one served. We did not drive that on to a fork.
Of three replicas, each process can make a majority with one of the others, and of five with two. Asking every replica first, as we did after relic-1, closes only the first row.
The early move also caused [relic-2](relic-2-repeats-of-two-early-moves.md) and [relic-3](relic-3-early-move-is-called-a-loss.md).

**Why the move cannot simply go ahead.** The waiting replicas cannot tell a machine that is gone from one that is cut off, and that holds a commit which one of them has lost in its restart. So only the operator can give that disk up, and its word must keep the old process out for good.
An empty replica at the old address is such a word, as long as the old machine never gets that address back.

**Weighed, and not built.**

- The waiting replicas could be told only the address, with no charter. An old machine that was merely cut off would come back beside the new one at once.
- The replicas could keep the charter in `data/`, or order it themselves. The ledger would still ignore it after another under its serial.
- A sound fix needs each waiting replica to promise durably, and apart from any serial, never to hear the old process again, and to pass that on to an emptied peer. That is a second way to change the members, for a wait that has a way out.

**Test.** `test_a_replica_is_moved_while_the_others_wait_for_it` in [test_servers.py](../../tests/known-issues/test_servers.py) is expected to fail.
`a_move_that_the_ledger_cannot_order_gives_nobody_a_charter` in [moves.rs](../../crates/cli/tests/end_to_end/key_changes/moves.rs) fails with the early move in. It also takes the step that the refusal names.
