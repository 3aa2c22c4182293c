# vault-1: an unreadable sector in `data/chain` keeps a replica from starting

**Found by** a model that tested the fixes to backups and damage. The file came with the fix of [backup-1](backup-1-disk-from-before-a-loss.md).

**How it showed.** With reads of the file failing, every start exited. With zeros in it, the replica served.

**Cause.** The label was written beside [the one definition of damage](reports-6-unreadable-index-or-catalog-crash-loop.md), at the same time, and did not use it.

**Fix.** It is read with `unless_damaged`, so an unreadable label is made again from the blocks.

**What remains.** The older `data/store-mark` still keeps a replica from starting if it is unreadable, and `backup save` refuses an unreadable label until the replica has run once.

**Test.** `a_replica_whose_chains_label_is_unreadable_serves`. The find's script showed the bug before the fix; the test was not run without it.

**Cost.** None.
