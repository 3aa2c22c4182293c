# The ledger alone: 400,000 a second

## The problem

The target is 400,000 committed transactions/s for 60 s with a p99 under 1 s, on one 32-core machine that also runs
the generator. The rate was reached in two runs of three, and **the p99 in none**: it is 1.2 to 1.3 s.

## Where the time goes

A profile of the baseline at 415,000/s, in cores:

| | Cores | Mostly |
|---|---|---|
| Three replicas | 14.0 | Walking, copying and freeing tree nodes about 4; SHA-256 2.3; the kernel zeroing new pages 2.2 |
| Two gateways | 6.4 | Ed25519 3.3, of which 1.7 is decompressing each signature's point |
| The generator | 3.5 | Checking receipts, and moving bytes |

Over 60 s the machine is 4 to 20% idle, and the disk takes 600 MB/s. It is busiest twice, for 6 to 9 s each, when
the disk takes 860 to 990 MB/s and the kernel's share doubles. That fits the checkpoints, which all three replicas write at
once every 8 million transactions, but we did not prove it. Whenever the ledger is slower than the offer its queues
fill, and full queues are a wait of 1.2 to 1.5 s. A 20 s run, which ends at about the first checkpoint, had a p99 of 727 ms.
So short runs flatter it, and we believed one for two hours.

## What we tried

| Attempt | Result |
|---|---|
| At first the generator signed each proof in full (93d303b, an older Zen 3 machine, 20 s) | 286,000, 307,000 and 296,000/s. The generator took 23 of each transaction's 90 µs |
| Preparing the signatures' nonces before the run (92fa04d) | The generator takes 8 µs, on a faster machine. This is a gain of the benchmark, not of the ledger: each signature costs a gateway the same |
| Prefetching tree nodes and copying only changed paths (97c7e70, [state-trees.md](state-trees.md)) | 15% less CPU in the ledger, and 3 to 9% more throughput than the baseline |
| Never returning memory to the kernel (`MIMALLOC_PURGE_DELAY=-1`) | Page zeroing stayed at 1.4 cores for 277,000/s, on a busy machine. The pages are new, not purged |
| Offering 404,000/s instead of 420,000, 60 s | 385,902/s, p99 1,245 ms. The dips are deeper than the margin |
| Shorter queues: blocks of at most 56 MB instead of 80, and half the gateways' allowance, 60 s | **p99 881 ms, but 336,695/s** |
| Thin link-time optimization (4df7d28), 60 s | 395,170/s, p99 1,308 ms. No gain to be seen, and a longer build |

The last three are one run each. The machine itself drifts: the same 12 s run gave 427,000/s and, two minutes later,
498,000/s. We kept the longer queues, since at 25 times the customer's peak we would rather wait than refuse. The
shorter ones are two constants: `MAX_BYTES_PER_SECOND = 224e6` and `UNORDERED_UNITS = 24 << 10`.

## Not tried

- Staggering the replicas' checkpoints, and writing them at a low priority.
- Writing bodies past the page cache. A trial with `dd` gave 590 MB/s into new pages and 1,900 with `O_DIRECT`.
- Having a busy leader hold a batch instead of refusing it. Gateways resend whole batches every 20 ms, and between
  machines the leader took in 193 MB/s to commit 124.
- Sending bodies straight to the replicas ([several-machines.md](several-machines.md)).
