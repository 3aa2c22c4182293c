# trail-29: a replica that dies just after `replicas add` can be neither removed nor moved

**Found by** a model that followed the other testers' leads.

**How it showed.** The newcomers waited for the dead replica, and both commands said that payments would stop.

**Cause.** A newcomer must hear from every voter before it votes, and the check counted it among the replicas.

**Fix** (`replicas/sparing.rs`). A move that keeps the replica's key changes neither the log's voters nor a set of keys. It now goes ahead if most voters serve, and they hold a majority of a set that is in use.

**Tried and wrong guesses.**
- We first only named a way round, for fear that three of five members would have empty disks at once. But the gate's limit is on voters, and the leader gives a newcomer its vote only once it has caught up.
- Counting only voters is wrong for a removal, or a move with new keys. Either ends the first set of keys, and the next needs three signatures where two replicas run. Those are still refused, and the refusal names the steps.

**Test.** `a_replica_that_dies_before_newcomers_vote_is_moved_while_payments_go_on` in [moves.rs](../../crates/cli/tests/end_to_end/key_changes/moves.rs).

**Cost.** None.
