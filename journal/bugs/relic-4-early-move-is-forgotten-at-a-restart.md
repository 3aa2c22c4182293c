# relic-4: replicas that restart without `charter.json` forget an early move

**Found by** a model that tested the changes to moves. It came with the early move, an attempt at [drill-6](drill-6-move-is-refused-at-the-gate.md), and was in no release.

**How it showed.** After an early move, the two other replicas restarted without that file, as they do under the chart. They let both the old process and the new one in, and two majorities made other blocks at the same heights. The network then waited for a resume. No second payment committed.

**Cause.** Until the ledger had the charter, that file was the replicas' only record of it.

**Fix.** The early move is undone.

**Test.** `a_move_that_the_ledger_cannot_order_gives_nobody_a_charter` in [moves.rs](../../crates/cli/tests/end_to_end/key_changes/moves.rs) fails with the early move in.

**Cost.** drill-6 is open again.
