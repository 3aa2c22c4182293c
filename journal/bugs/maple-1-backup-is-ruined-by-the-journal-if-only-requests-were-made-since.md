# maple-1: a backup is ruined by the crashed file's journal if only requests were made since (open)

**Found by** a model that tested the fixes to wallets. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank 3**, as pocket-2, of which this is what 24de54ce leaves. On eb5e6ec3. **0.5.0 has it too.**

**Promise.** W15 (an old copy catches up); wallet.md: "An old backup: use it", and "keep [the `-lock` file] after a crash".

**Steps.** Copy a shop's wallet. Make 60 requests (no payment, no claim). Kill the next `request` in its write. Put the copy in
the file's place. `balance` says "the wallet file is damaged: restore it from the recovery phrase", for kills at syncs 3 and 4 of the
four that leave a journal. The copy is itself overwritten, so if it was moved and not copied, its requests are gone. On 9e42919a, a
killed `pay` in place of the last `request` did the same, and `PRAGMA integrity_check` failed.

**Control.** One payment after the backup: all four kills are harmless.

**Cause (read).** `Stamp::was_replaced_by` needs `found.writes < lock.writes` or another file number. Only `Store::apply`, the outbox and
migrations count a write. Requests are written without counting (as are `put_cancel`, `set_extending` and other settings), so the copy has the lock's stamp exactly, and
SQLite plays pages of the later file into it.

**Fix to try.** Count every write transaction, or at least the first one after each opening (as `count_a_write` does for a migration).

**A second way (`--newer`), which counting more writes would not mend.** The file that takes the crashed one's place is a copy that has gone on elsewhere (one payment and 60 requests on a laptop). It has
the same number and more writes, so the journal is played into it, with the same result at syncs 3 and 4. With the journal deleted (`--newer --control`) it works. I did not run this way on 0.5.0. A random mark
for each write, with the last and the next kept in the `-lock` file, would tell both ways apart.
