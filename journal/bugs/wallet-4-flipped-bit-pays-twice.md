# One flipped bit in a wallet file paid a key twice, or hid a note

## Found by

A model that tested the wallet.

## How it showed

With one bit changed in the index of keys, a repeated payment was made again. With one changed in `open_notes`, 700 received was in no balance.

## Cause

Only rows' bodies had checksums. A row that an index or a look-up table no longer found was taken to be absent.

## Fix

Each page ends in a CRC-32 of its place and contents, which [a layer under SQLite](../../crates/wallet/store/src/store/book/pages.rs) writes and checks. A bad page is `Damaged` when it is read, whatever it holds.

An earlier release's file is checked before it gets its checksums. An index that differs from its table, or a note under another position, is refused. The tables that find notes are made anew, and voids, paid requests and the statement are held against the transactions' records.

The header marks the file as read-only for any SQLite without that layer. Otherwise an earlier release's `watch`, which had seen version 5 and waited for the lock, would write pages with no checksum into the migrated file.

A page whose write the disk lost has a sound checksum. So the file counts its voids, paid requests and open notes beside its committed keys, and each opening holds those counts against the tables (`store/counts.rs`).
A row that changes in place leaves a count as it was, so a saved cancel could still be undone. For unfinished and failed orders, voids and settings, which hold the keys, the file keeps a sum of the rows' digests instead. Its own requests are counted too.

The tables that only list the history are counted too, and held against their indexes. They can be long, so that is done when an opening first reads the history, and a payment does not wait for it. Plain counts were tried first, and missed an older page of one index, which SQLite did not count by.

A power cut can tear a free page, since SQLite does not journal one that it reuses. Changing the passphrase then called a sound file damaged. It now checks the pages that are in use, and rewrites the file without checking the others.

**What is left:** if the disk loses every page of a write, the file is its own backup, byte for byte, and a backup must open. No fix is possible for that (`a_write_of_which_the_disk_lost_every_page_is_missed` is expected to fail).
The count of writes in the `-lock` file was weighed as a witness. But it lies on the same disk, which can lose that write too, and a backup that is put back shows the same lower count. A cancel that has its answer is in the ledger, unless the wallet is set to be alone, so what can be forgotten is one that said `unknown`.

A witness elsewhere does not help either. Such a cancel is one that no gateway has heard, since the device is offline or the ledger is away. So the disk is the only place where it exists.
After the loss, every byte that the wallet can read is what it would be had the cancel never been given, and then it must pay. Not resuming saved orders at all would break the promise that a killed payment goes on.

Damage to a journal after a crash had been listed as not caught. A test showed that an opening refuses it, or finds the write whole or undone. But a reader that had the file open already played the damaged page back under a new checksum.
The layer now checks each page that it reads from a journal. `a_changed_bit_in_the_journal_of_a_crash_is_refused_or_leaves_the_write_whole_or_undone` was seen to fail without that. It passed at first, since its journal's first page was not as SQLite writes it.

## Tried and wrong guesses

| Considered | Why not |
|---|---|
| Sums over three tables | Each later table would need its own, and each opening would read them all |
| `PRAGMA integrity_check` at each opening | It reads the whole file, and passes a changed `open_notes` |
| Switching the checks on by the header's reserved bytes, as SQLite's `cksumvfs` does | One flipped bit there switches them off. The file's version decides instead |
| One sum of all pages' checksums, against a lost write | Each opening would read the whole file. And a rollback does not restore free pages, so a crash would leave the sum wrong and the wallet refused |
| A CRC-32 of a whole row as its digest | A body ends in its own CRC-32, so all bodies would give the same. The digest takes those four bytes |
| Making room and writing checksums in one `VACUUM` | Undoing it after a crash would put checksums over the last bytes of old pages |

SQLite reads long rows in parts of pages unless the layer says that it cannot, and its online backup changes counters in the header, so the checksum leaves those out.

## Test

`a_page_whose_write_the_disk_lost_is_refused_or_hides_no_note` and `a_torn_free_page_is_no_damage` each failed without its fix. The second passed at first, since its torn page lay past the rewritten file's end.

`a_page_whose_write_the_disk_lost_undoes_no_saved_cancel` was expected to fail, and now passes. `a_page_whose_write_the_disk_lost_forgets_no_request` failed without its count, and so did `a_page_whose_write_the_disk_lost_hides_no_line_of_the_history`.

The first three tests in [damage.rs](../../crates/wallet/store/tests/damage.rs), which all failed before the fix. One changes about 2,000 bits, one at a time, across every page. Besides, a migration of 71001ba's file of 30,000 payments was killed at 16 moments, 5 of them inside a write, and the history was whole each time.

## Cost

A CRC-32 for each page that is read or written, on a payment's path too, and about 100 lines of unsafe code. Each write changes the page of sums, and each opening sums eight tables. With the digests, a payout of 30,000 rows took 2.3 to 2.7 s of CPU, and 2.4 s before (three runs each, test builds on a shared machine). With the history's counts, claiming 20,000 notes took 1.54 to 1.58 s of CPU against 1.53 to 1.56, and the first read of that history 6 ms more (two runs each, likewise). `watch` pays that each time that it takes the wallet back. Migrating that file of 15.6 MB took 0.5 s, and needs twice its size in free room. Other SQLite programs cannot change a wallet, and a copy made by `VACUUM INTO` is refused.
