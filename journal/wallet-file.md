# The wallet's file

**Problem.** The file must survive kills, two processes and being replaced by a backup. It is also the
only memory of which keys were paid up to its own state, so a file that is ahead in its state and behind
in its keys pays twice.

**Choice.** One SQLite database, with a CRC on each row since SQLite has none, and a lock beside it. It is well proven
on phones, and gives indexes for 100,000 keys and readers beside a writer. We built no other store.
A second lock file holds whoever is next, which lets `watch` step aside for a refund.

**The write-ahead log was a mistake** (35a6c1f). We chose it so that readers never wait. But the log
outlives a killed process, and SQLite replays it into whatever file has the name. At 025f967:

1. Copy the wallet. Pay 10 under the key `refund`.
2. Run `watch`, let it claim a note, and kill it.
3. Put the copy back, and pay `refund` again. The recipient had 20.

The log brought the newest account state and none of the pages that held the key. Every checksum was right.

| Option | Result |
|---|---|
| Tell users to delete the log | Not built: it leaves the loss one forgotten step away |
| A rollback journal (3fd559e) | Nothing is left over, unless the kill lands inside a write. It takes about 5 syncs a commit |
| Count the committed keys in the row that holds the state, and check at each open (3fd559e) | A file that has lost a key is refused, whatever the cause |
| Keep the number of writes in the lock file, and drop a journal that is newer than the wallet (318aea8) | A backup works even after a kill inside a write |

We kept the last three. We first thought that the last was not worth its code, and a stress run showed
otherwise. In it two devices paid one payout of 30,000 rows while two others ran `watch` from one stored
cursor. Every command was killed at a random moment, and its file was often replaced by an older copy.

| Build | Runs | Kills | Kills inside a write | Backups put back | Result |
|---|---|---|---|---|---|
| 35beab0 | 2 | 548 | 14 | 109 | Every row paid once and printed once |
| 35beab0 | 1 | not kept | not kept | not kept | One payer's file was refused as damaged |
| df98456, with a backup put back after every kill inside a write | 4 | 776 | 102 | 217 | Every row paid once and printed once, and no error |

That script was not kept. `wallets::devices` and `tests/store.rs` hold the two cases that it came down to.

**The journal's cost.** A look-up outside a transaction now locks the file and looks for a journal. Checking a
payout of 100,000 rows went from 1.2-1.4 s to 2.4-3.0 s, until its reads shared one transaction (df98456).

**Passphrases** seal the keys only. `history --offline`, `address` and `receipt` then need none, and SQLite
can index the rest. Whoever reads the file sees the history.
