# chain-8: folders from an older `tally init` do not begin as the alarm says

**Found by** a model that tested the fixes to the chain's history and the operator's commands.

**How it showed.** Folders that 71001ba had made, and that had never run, were started with the new program. The alarm said that `tally status --wait 60` begins the chain. It never did.

**Cause.** A network now begins only with the leave that `tally init` puts in `operator/first-start/`, and an older `init` put none.

**Fix.** `tally status --wait 60 --never-ran` gives such a folder the leave, once, and the alarm names that step. A folder that has seen a block refuses.

**Tried and wrong guesses.** Taking a missing `first-start/` for a leave was considered, and is unsafe. Every network that an older release started lacks it too, and would begin a second chain after losing all its disks.
71001ba leaves no trace of a run in the operator's folder, so only the operator can say. Our first fix named `tally backup resume`, which recorded a loss that never happened.

**Test.** `a_network_that_the_third_release_made_and_never_ran_begins_with_no_loss`, on [folders that 71001ba made](../../tests/release-3/make-unstarted). It fails on the earlier program.

**Cost.** One more option at such a network's first start.

**The same mistake in `tally up`.** It took that alarm for a loss, and advised only `backup resume`. For a folder that an older release made, it now names `--never-ran` first. `up_names_the_step_that_begins_a_network_that_the_third_release_never_ran` follows its advice.
