# relic-3: another copy of the operator's folder takes an early move for a loss

**Found by** a model that tested the changes to moves. It came with the early move, an attempt at [drill-6](drill-6-move-is-refused-at-the-gate.md), and was in no release.

**How it showed.** Before the move was repeated, `credential publish` from another copy failed, and advised `backup resume --unnoticed`. No block was lost.

**Cause.** Only the first copy knew that the charter had yet to be ordered. To any other, a charter that nodes hold and the ledger lacks is one of a lost block.

**Fix.** The early move is undone.

**Test.** `a_move_that_the_ledger_cannot_order_gives_nobody_a_charter` in [moves.rs](../../crates/cli/tests/end_to_end/key_changes/moves.rs) fails with the early move in.

**Cost.** drill-6 is open again.
