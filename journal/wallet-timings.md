# What timing the wallet found

`crates/wallet/store/timings.py` times each command with 10 and with 100,000 notes, on a network of its own with
real proofs. These runs were on a 32-core machine at a load of about 100, three of each build side by side.

| Seconds, with 100,000 | 025f967 | 35beab0 |
|---|---|---|
| Payout | 50.7, 50.0, 50.0 | 51.9, 51.5, 51.7 |
| `watch --once` | 39.7, 38.5, 26.0 | 40.5, 29.3, 42.0 |
| First sync | 9.2, 8.7, 9.9 | 5.8, 5.8, 6.0 |
| Restoring the recipient | 9.6, 9.6, 8.3 | 6.3, 6.1, 5.3 |
| Sync with nothing new | 0.35, 0.35, 0.35 | 0.31, 0.29, 0.22 |
| Checking a payout | 1.2, 1.4, 1.3 | 2.6, 2.4, 3.0 |
| A payment, median of 7 | 0.58, 0.59, 0.60 | 0.60, 0.60, 0.64 |

With 10 notes a payment took 0.41-0.51 s in both, and every read took under 0.15 s.

**First sync.** X25519 was 57% of the samples, and at first it ran on one thread. A page is now unsealed on
all cores. That gained a third here. At a load of 200 and low priority it gained less: a restore took 18.3,
14.3 and 14.2 s before, and 15.2, 14.0 and 8.0 s after. Each page is still fetched, opened and stored in turn.

**Checking a payout** got slower when the file left its write-ahead log ([wallet-file.md](wallet-file.md)).
With its reads in one transaction (df98456) it took 1.3, 1.8 and 1.8 s, against 2.4, 2.3 and 3.0 s for
025f967, alternately at a load of 200.

**Payouts and claims did not improve.** An account has one transaction of 1,024 notes out at a time. Sealing them
and a 200 ms proof do not fit in one 250 ms block, so 98 transactions take at least 49 s, and we measured 50.
Going faster means building on a state that has not committed. That breaks the rule that keeps a payment
from committing twice ([wallet-payments.md](wallet-payments.md)), so we did not try it. `watch --once` now
prints as it claims, where it used to print nothing until the end.

**A wrong guess.** Every online command takes 40 ms or more, which looked like a delayed TCP acknowledgement.
It is CPU: page faults, and the TLS library seeding its generator from timing jitter. We left it.

## A slowdown that alternating runs did not confirm

One run at d88dda7 claimed 100,000 notes in 23 s, and one at de9decd took 40. The gateway's batching had changed in between, so we ran the two
alternately. d88dda7 took 26, 40 and 43 s, and de9decd 38, 32 and 32. The payout took 34, 49 and 49 s against 50, 48 and 49. Our guess is that a transaction either just makes
the next block or waits for the one after, so a small change in the machine's speed moves these a long way.

## Version 2

With chains, timer proofs and 64 slots a prover, on the same machine at a load of 40 to 107. The load moves these by a
factor of two, and none was taken on a quiet machine.

| Seconds | Runs |
|---|---|
| Payout of 100,000 rows | 2.7 to 8.3 in 13 runs, with 6.4 to 8.0 of user CPU, over a third of it X25519 |
| Reading and claiming them all | 3.3 to 5.8 in 12 runs, with 4.6 to 5.8 of user CPU |
| The same from Python: `pay_many`; `claim` | 8.3; 5.0, one run |
| 20,000 payments through `serve`, from 8 workers in batches of 250 | 4.1, 4.4 |
| Restoring 1,000 transactions over a 200 ms link | 1.1 |
| A payment from a new process over that link, median of 7 | 0.46, 0.53 |

Such a payment moved 3,423 bytes: one datagram up, its answers, and a TLS hello that is never used.

**Syncs.** A payment syncs five times before it leaves, which is one commit of the rollback journal. The receipt is given to
the caller before its own commit, since a wallet that crashes finds it again. `synchronous = NORMAL` would save two syncs of the
five, but SQLite does not promise that it survives a power cut, so we left it.
[wallet-first-sync.md](wallet-first-sync.md) later brought them to one.

**Saving pages of notes together** took a claim of 100,000 from 545 and 585 syncs to 65 and 80. We expected that to show in the
time, and on this disk and at this load it did not. We kept it for phones, where we have measured nothing.

[wallet-pipeline.md](wallet-pipeline.md) profiles these, and `pay_many`.
