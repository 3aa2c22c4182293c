# `bench-ledger` by thread

The target is 450,000 a second on 32 threads with a p99 under 1 s. **It is still missed: two runs made 240,000 and 207,000, with p99s of 1.2 and 1.3 s.** [The last entry](ledger-limit-again.md) left open whether CPU, one thread, the gate or the disk binds.

## Where the time goes

`lab/cpu-by-thread PROGRAM FOLDER` ran de35c050 on a quiet EPYC without AVX-512. The floors are rough arithmetic for that processor.

| µs a transaction | Default | No store | Floor | Busiest thread, cores |
|---|---|---|---|---|
| Three replicas' ledgers | 24.0 | 21.9 | 5 | 0.21 |
| The rest of the replicas | 18.6 | 15.7 | 3 | 0.26 |
| Gateways: checking proofs, and building receipts | 22.0 | 21.4 | 12 | 0.06 |
| Their tables | 13.0 | 11.0 | 2 | 0.42 |
| Their doors | 9.3 | 8.5 | 2 | 0.14 |
| The generator | 19.3 | 18.6 | 4 | 0.34 |
| **All** | **106** | **97** | **28** | |
| Transactions a second | 239,500 | 271,400 | | |
| Idle threads; the disk's MB/s | 5.9; 501 | 5.0; 525 | | |

Nothing was refused and no thread was half busy, so neither the gate nor one thread binds. **CPU and the disk bind together.** The target leaves 71 µs, and needs 870 MB/s even with no store. No run here saw the disk take more than 590.

A profile on a processor with AVX-512 was flat. Its largest function, copying forks, had 2.8% of all samples. The gateways' watches had 2.7% together, so we did not tune them.
To reach the target, a third must go from every row at once, or the machine must have [the lanes](curve-in-lanes.md) and a faster disk.

## What was tried

| Change | Result | |
|---|---|---|
| [A higher priority for the ledger](judging-first.md), and spare packs | A third more CPU in the ledger, and no gain | Not kept |
| [A store on the replica's own disk rests while the log waits](store-gives-way.patch) | 213,000, 238,000 and 229,000, against 196,000, 205,000 and 195,000 in turn | Not kept |
| [Jobs go to the log in order](bugs/limit-1-ledger-refuses-more-at-its-limit.md) | It should bring the p99 towards the median | Kept, and not timed here |
| A block's lists are shared and no longer copied, and a gateway hashes for a veto only in era 0 | Under 1% of the samples | Kept, and not timed |

The store's rest was meant to shorten the log's commit, whose median instead rose from 19 to 73 ms to 70 to 137. The host also withheld less from two of its three runs.
What it did gain is the CPU of copies that were put off until after the run. That makes backups late and the product no faster.

## A wrong guess

From the last entry's slow commits we took the disk for the only limit, and wrote the store's rest before we had the table.
