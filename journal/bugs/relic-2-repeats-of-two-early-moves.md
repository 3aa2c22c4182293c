# relic-2: the repeats of two early moves shut both newcomers out

**Found by** a model that tested the changes to moves. It came with the early move, an attempt at [drill-6](drill-6-move-is-refused-at-the-gate.md), and was in no release.

**How it showed.** Of five replicas, two were moved early and started. Each repeat of the command said "Moved", and retired the certificate of the process that ran.

**Cause.** The folder listed every early move, but only one replica as being shut out, so each repeat moved anew.

**Fix.** The early move is undone.

**Test.** `a_move_that_the_ledger_cannot_order_gives_nobody_a_charter` in [moves.rs](../../crates/cli/tests/end_to_end/key_changes/moves.rs) fails with the early move in.

**Cost.** drill-6 is open again.
