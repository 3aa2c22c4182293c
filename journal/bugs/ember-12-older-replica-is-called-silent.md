# ember-12: `adopt-store` says that a replica of 0.5.0 does not answer

**Found by** a model that tested the fixes to the operator's tools, as a lead with no script.

**How it showed.** The command told the operator to start every replica, with an empty disk if need be, while all of them served.

**Cause.** Every failure but a refusal counted as silence, also the answer that the program has no such call.

**Fix.** That answer is a refusal, which says to restart the replica with the new program.

**Tried and wrong guesses.** None.

**Test.** `a_replica_whose_program_cannot_adopt_a_store_is_not_called_silent` in [handouts.rs](../../crates/cli/tests/end_to_end/key_changes/handouts.rs).

**Cost.** None.
