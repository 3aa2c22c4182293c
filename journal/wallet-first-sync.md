# One sync before a payment leaves

**Problem.** An order and its attempt's bounds must be durable before the attempt leaves, or a wallet that lost
power could call it failed while it can still commit. `strace` showed five syncs before the datagram: the journal
twice, its folder, the database, and the emptied journal. We have measured no phone. At 10 ms a sync they would be
a tenth of the whole payment.

| Option | Syncs first | Verdict |
|---|---|---|
| Send, then save | 0 | Breaks that rule. Not built |
| `synchronous = NORMAL` | 3 | The commit may roll back after a power cut. Not built |
| A write-ahead log | 1 or 2 | It has paid twice, by being replayed into a backup ([wallet-file.md](wallet-file.md)) |
| Overwrite a slot in the database with its journal off | 1 | It rewrites page 1, so a torn write could cost the keys. Not built |
| A small record in the lock's file, then the ordinary commit (chosen) | 1 | |

The record holds only new orders, the progress and the clock, with a checksum. The five syncs follow while the
payment is on its way, and then the record is wiped. So a payment makes one more sync in all, and waits for four fewer.
The first record in a new lock file also syncs the folder. Any other kind of change, or over 64, takes the old path.

The log's fault cannot return. The record names the address and the exact mark (state, count of keys, count of
writes) that it was written for, and enters no other file. It never moves the account's state. A copy of the wallet made
without it is an older backup, which was already safe.

`tests/store.rs` stops after the record, tears it at each byte, and puts a backup and a stranger's wallet in the file's
place. We also killed 419 real payments just after their record was written, 175 of them before it was wiped. Each of those was in
`history --offline`, and all 419 were paid once when repeated. Nothing cuts real power.
