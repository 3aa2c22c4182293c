# vault-7: a killed replica's backup is called whole though its log is damaged

**Found by** a model that tested the fixes to backups and damage.

**How it showed.** A replica was killed just after a payment, and a bit of that payment flipped in `bodies/`. `backup save` and `check` passed it, and a restore lost the payment.

**Cause.** The archive is synced every 32 blocks, so the last ones are only in the log. The verifier stopped at the log's first damage, and complained only if that came before the archive's end.

**Fix.** [`LoggedBlocks`](../../crates/ledger/replica/src/logged.rs) is the one reader of a stopped log. It says how far a replay gets, and whether damage hides later blocks.
Wrong bytes in a payload at or before the last close are damage, and so is a whole record's worth that is cut from the index. A file that only lacks its last write, with at most one close in it, is what a crash leaves.

**Tried and wrong guesses.**
- Looking in the segment for closes that the index lacks would call a plain kill damage: payloads are written first.
- `high-water` cannot say how far the log should reach, since an old disk may rightly be saved.

**Test.** `damage_to_blocks_that_only_the_log_holds_is_reported_and_a_torn_write_is_not`, which fails on the program before the fix, and `a_stopped_index_that_is_short_is_not_damaged_and_one_with_a_wrong_byte_is`.

**Cost.** A power cut that leaves a hole in the log, or tears several closes, cannot be told from damage. Such a replica must run once before it is saved, and an older backup of it needs `--allow-damage`.

**A log that only ends early.** A file that had lost exactly its last block, or an index that had lost whole records, still passed for a torn write. The verifier now compares the log's end with [the note of the last close that was served](record-12-rebuild-over-breaking-links.md), which goes back in time with the log.
`a_log_that_ends_cleanly_before_a_block_that_was_served_is_not_whole` fails with that comparison taken out: the save succeeds. The first test above cut a byte off a block that had been served, and called that a torn write. It now puts an earlier note back first.
