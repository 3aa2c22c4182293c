# Why large payouts and claims were far from their floor

**The floor.** Sealing a note takes about 45 µs and unsealing 30, so 100,000 take 0.15 s on 32 cores. Two round trips on
loopback, one proof and one block add 0.35 s. One row measures 0.32 s, and 1,000 take 0.55 s. So the floor is about 0.5 s,
and the runs took 3 to 6.

**What the profile showed.** The wallet's own thread used 2.1 s for a payout and 1.4 s for a claim, half of each in
SQLite, and nothing overlapped it. At a load of 90 that thread was also idle four fifths of the time. Every transaction
ended in a join, which waited for whichever of 32 workers had been descheduled. With 8 threads in place of 32 a payout took
3.2 s, against 7.3, in one run each.

| Build | Changes |
|---|---|
| A | Before |
| B | The next page is fetched while the last is unsealed, replies are handled during a long write, and an address is checked by comparison with the points of small order |
| C | The caller seals too, and redoes what a helper has not finished, so it never waits |
| D | Rows are written while their transactions are built, and one write serves a job and the replies beside it |

Seconds for 100,000, with timer proofs and 64 slots a prover. Within a row the builds ran in turn. The machine was shared, so only
differences that repeat mean anything. We did not time B's three parts apart.

| Load on 32 cores | | A | B | C | D |
|---|---|---|---|---|---|
| 90 to 100 | Payout | 2.9, 4.5 | 4.1, 4.5 | | |
| | Claim | 3.5, 4.6 | 2.7, 1.6 | | |
| 45 to 60 | Payout | 3.6, 3.3, 4.3 | 3.3, 3.3, 4.1 | 3.5, 3.8, 5.3 | |
| | Claim | 3.1, 2.5, 2.4 | 1.9, 1.5, 2.6 | 2.8, 2.1, 2.9 | |
| 27 to 40 | Payout | 3.6, 3.5, 4.1 | | 3.4, 3.7, 3.3 | 3.0, 2.8, 2.8 |
| | Claim | 2.9, 2.8, 5.3 | | 2.0, 2.7, 2.4 | 2.0, 1.8, 1.7 |
| 95 to 155 | Payout | 4.0, 5.7, 3.2 | | 7.4, 3.8, 4.4, 3.4 | 6.5, 3.4, 2.7, 3.1, 3.1 |
| | Claim | 6.3, 5.3, 3.7 | | 3.9, 3.9, 3.2, 2.1 | 4.3, 3.3, 2.8, 2.4, 1.9 |

B made claims a third faster, and left payouts alone. D beat C on the payout in every pair. **C's gain is not shown**: it cut the
time in the kernel by about a third, and its wall time is within the noise. We kept it because a test shows that a stuck helper no
longer holds up the caller, and a phone has slow cores beside its fast ones.

**Python.** Over half of `pay_many` was the generated bindings, which called through ctypes for each field. Gathering the
bytes in Python took the caller's CPU for 100,000 from 3.2 s to 1.0. The call took 5.7 and 6.1 s before, 4.5 and 5.1 s after, and
4.0 and 5.1 s with D. It still seals 64 transactions before the first leaves.

| Other inputs, at a load of 45 to 100 | Seconds |
|---|---|
| Paying from one large note behind 300,000 small ones | A: 6.6, 9.1. C: 3.4, 5.6 |
| 100,000 rows with memos of about 135 bytes (C) | Payout 4.3, claim 2.0 |
| 1,000,000 rows (B) | Payout 59 and 1.5 GB, claim 26 and 0.5 GB |
| A payment from those two wallets afterwards (B) | 0.4, 0.8 |
| 1,000,000 rows (D), at a load of about 30 | Payout 23, claim 12 |
| 20,000 payments through `serve` from 8 workers, each with 10 batches in turn (C) | 4.8 |

**Wrong guesses.** We expected cheaper SQL to matter. In a model of the orders table, avoiding statement journals gained
nothing, pages of 16 KiB 12%, and leaving a committed row in its place 12%, so we changed none. We also first counted a
write's length in changes, where one change is a whole transaction, so payouts never overlapped.

**What is left** is about 7 µs of SQLite and 11 µs of bookkeeping for each row, each on one thread. A wallet also loads all
its unclaimed notes before it pays, which is about 0.4 s of CPU with 300,000.
