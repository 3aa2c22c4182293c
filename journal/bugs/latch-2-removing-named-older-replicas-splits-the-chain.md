# latch-2: removing three named replicas of 447d41e out of five splits the chain

**Found by** a model that tested the latest fixes to keys. The fix of [warden-3](warden-1-finish-and-stolen-nodes.md) caused it.

**How it showed.** Two replicas of five were upgraded, and `replicas remove` was given `--without` for the other three. Those left the charter out and went on as a majority. The two upgraded ones diverged, and after the three were upgraded no replica served. A resume then lost the payments since the split: of 149 with receipts, the payee had 4.

**Cause.** Any number of silent replicas were excused from the check of their program if they were leaving. Dead ones can order nothing as a majority, but `--without` makes running ones silent, and so does a closed status port.

**Fix.** Until all have been seen on a later program, [most replicas must be](../../crates/ops/cluster/src/charters.rs) for each command.

**Test.** `named_replicas_that_may_run_an_older_program_are_removed_only_as_a_minority` in [blind.rs](../../crates/cli/tests/end_to_end/key_changes/blind.rs) fails without the fix.

**Cost.** Such a removal waits until most replicas are upgraded and answer.
