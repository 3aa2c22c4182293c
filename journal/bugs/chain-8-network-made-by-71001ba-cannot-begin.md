# chain-8: folders from an older `tally init` do not begin as the alarm says

**Found by** a model that tested the fixes to the chain's history and the operator's commands.

**How it showed.** Folders that 71001ba had made, and that had never run, were started with the new program. The alarm said that `tally status --wait 60` begins the chain. It never did.

**Cause.** A network now begins only with the leave that `tally init` puts in `operator/first-start/`, and an older `init` put none.

**Fix.** The alarm names the step that works for such folders, `tally backup resume`.

**Tried and wrong guesses.** Taking a missing `first-start/` for a leave was considered, and is unsafe. Every network that an older release started lacks it too, and would begin a second chain after losing all its disks.

**Test.** `folders_that_an_older_release_made_begin_as_their_alarm_says`, which failed before the fix.

**Cost.** Such a network still does not begin at `status --wait`, and its chain starts with a recorded loss of no blocks.
