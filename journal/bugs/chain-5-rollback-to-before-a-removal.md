# chain-5: replicas that were rolled back to before `replicas remove` waited for the removed ones

**Found by** a model that tested the fixes to the chain's history and the operator's commands.

**How it showed.** Five replicas became three, and the three data folders were put back from before that. They waited for replicas that were shut out, and `backup resume` said that none was waiting.

**Cause.** A rollback was found only after the gate, and the gate polls every voter that the log names.

**Fix.** A replica says whether its log counts one that the newest charter has removed for good. A removal finishes only once a majority has stored it, so if every member answers and every kept disk says that, blocks are lost.
The alarm then names `tally backup resume`, which goes ahead.

**Tried and wrong guesses.** "A voter is not among the members" is also true in the middle of every removal, and of a log that is ahead of its charter. The rule asks for a retired certificate too.
It stores no verdict, so it ends by itself if a newer disk comes back.

**Test.** `replicas_from_before_a_removal_say_what_ends_their_wait` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs), which fails on the earlier program. The model fails without `Removal`.

**Cost.** None.
