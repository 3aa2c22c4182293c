# dune-1: after a second loss of blocks, a pair disagrees on which statement rows are void

**Found by** a model that tested the fix of harbor-7. No release had that fix.

**How it showed.** Twice, one server alone closed a period whose sale was then lost. It gave `statements_void_after` 130, and its partner still gave the first loss's 41.

**Cause.** A file kept any height that it had, since nothing said which of two was the later.

**Fix.** The height has a turn, and the higher turn wins. That is the place of the lost transaction, which rises with each restore, or one more than the file's last turn if a loss goes back past an earlier one. The date of the restore was weighed, but it is saved only at the end of the write that finds the loss.

**Test.** `both_files_name_the_void_rows_of_the_last_loss`.

**Cost.** None.
