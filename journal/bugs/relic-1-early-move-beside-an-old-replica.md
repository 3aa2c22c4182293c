# relic-1: a move beside a waiting replica of 71001ba makes two majorities

**Found by** a model that tested rolling upgrades. It came with the early move, an attempt at [drill-6](drill-6-move-is-refused-at-the-gate.md), and was in no release.

**How it showed.** One replica hung, one restarted on this release, and the third still ran 71001ba. The hung one was moved and its new folder started. After a partition, the old process and the third replica committed other blocks, and a wallet spent its money twice.

**Cause.** We assumed that a replica takes a charter from whoever polls it. 71001ba does not, so it never learned that the old process was shut out.

**Tried.** At first the command was made to sign nothing unless every other replica answered and ran this release. That closed this way to a fork, and left two others.

**Fix.** The early move is undone.

**Test.** `a_move_that_the_ledger_cannot_order_gives_nobody_a_charter` in [moves.rs](../../crates/cli/tests/end_to_end/key_changes/moves.rs) fails with the early move in.

**Cost.** drill-6 is open again.
