# anvil-3: one passing error in listing the log's index sets a sound log aside

**Found by** a model that tested the core. The fix of [core-3](core-3-unreadable-sector-is-not-repaired.md) caused it.

**How it showed.** The first `opendir` of `log/index` failed with `EIO`. The replica gave its log up at once, and beside one old disk a committed payment was lost.

**Cause.** Only errors in reading a file were confirmed by a second read. The retry every 10 s did not help, since the peers admitted the replica first.

**Fix.** A start that cannot read its log waits 2 s and [starts afresh](../../crates/ledger/replica/src/run.rs). Only if that fails too does the log count as unreadable.

**Weighed, and not built.** A second listing at once would mend this call alone, and not a volume that fails for a moment as it is attached.

**Test.** `a_passing_error_in_listing_the_logs_index_sets_no_log_aside` in [disk.rs](../../crates/cli/tests/end_to_end/replicas/store/disk.rs) fails without the fix.

**Cost.** Such a start takes 2 s longer, and loads its checkpoint once more.
