# rollout-12: a failed issue leaves a dispatcher that nothing removes

**Found by** a model that tested upgrades and credentials.

**How it showed.** `issue dispatcher` failed on its `--out`. The dispatcher stayed in the register, and `tally status` failed for good.

**Cause.** The command ordered before it knew that it could write, and `revoke` knew only names that have a key.

**Fix.** Every issue first tries its path. `revoke dispatcher-N` dismisses the node and retires its certificates. Later folders have a gap in their list of dispatchers, which nodes now pass over.

**Test.** `random_commands_from_two_copies_leave_equal_lists_and_working_payments`.

**Cost.** None.
