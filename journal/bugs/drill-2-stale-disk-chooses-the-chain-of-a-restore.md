# drill-2: a silent disk from before a loss chooses the chain of a restore

**Found by** a model that tested restores and resumes.

**How it showed.** One replica waited with a disk from before a loss, and the other two lost theirs. `backup restore` took the given-up chain unasked. The resume brought a lost payment back, and dropped one that the store held.

**Cause.** Any peer with a disk of its own counted as running its chain.

**Fix.** Only a peer that has caught up with a leader chooses the chain, and not if the restored replica's `high-water` shows a later one. Otherwise the restore asks for `--chain`. A silent peer still rules out a backup of an earlier chain than its own.

**Test.** `a_silent_disk_from_before_a_loss_does_not_choose_the_chain_of_a_restore` fails without the fix. The rule of `high-water` has no test of its own.

**Cost.** Beside a lone survivor that has restarted, a restore from a store with several chains needs `--chain`.
