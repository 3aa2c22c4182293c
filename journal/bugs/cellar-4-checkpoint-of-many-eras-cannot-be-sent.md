# cellar-4: a checkpoint with more files than a replica may open could not be sent

A model that tested the ledger's files and mirrors found it, in 0.5.0.

**How it showed.** With 4,200 eras and a limit of 4,096 open files, an emptied replica was never rebuilt.

**Cause.** The sender opened every file at once, so that a newer checkpoint could delete none under it.

**Fix.** It claims each as a `LazyFile`, which is opened when its turn comes, or just before the ledger deletes or replaces it.

**Test.** `a_checkpoint_is_sent_through_few_descriptors_though_its_files_are_deleted_meanwhile`.

**Cost.** None.
