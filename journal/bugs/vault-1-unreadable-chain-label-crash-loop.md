# vault-1: an unreadable sector in `data/chain` keeps a replica from starting

**Found by** a model that tested the fixes to backups and damage. The file came with the fix of [backup-1](backup-1-disk-from-before-a-loss.md).

**How it showed.** With reads of the file failing, every start exited. With zeros in it, the replica served.

**Cause.** The label was written beside [the one definition of damage](reports-6-unreadable-index-or-catalog-crash-loop.md), at the same time, and did not use it.

**Fix.** It is read with `unless_damaged`, so an unreadable label is made again from the blocks.

The older `data/store-mark` had the same fault, and no checksum. It now has a copy with one, `store-mark-copy`, and the replica mends either from the other.
With both lost it starts, and raises an alarm. `backup save` no longer refuses a hole in any of these files.

**Tried and wrong guesses.** Knowing the store by the segments that it holds needs no copy. But one segment written to a bare mount point would make that pass for the store.

**A mark that was damaged before the upgrade** has no copy. Marks are 128 random bits, so the replica takes the one in its store that differs in at most two digits, and writes both files from it.
`a_mark_that_was_damaged_before_it_had_a_copy_is_mended` fails without that.

**Test.** `a_replica_whose_chains_label_is_unreadable_serves`. The find's script showed the bug before the fix; the test was not run without it.
`a_damaged_mark_or_list_of_segments_stops_no_start_and_no_backup` covers the mark, and fails on the program before that fix.

**Cost.** None.
