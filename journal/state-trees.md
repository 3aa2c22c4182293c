# The state trees

## The problem

Every block ends in an account root and a nullifier root. At 400,000 transactions/s a block holds 100,000 of
them, so each replica has 250 ms to look up and write 200,000 random keys, in trees far larger than any cache.
Beside that, readers want proofs at a sealed height and a checkpoint wants one state for many seconds. Neither
may delay a block.

The libraries were out before we began. Early trials put nomt at 95,000 updates/s and qmdb at 353,000,
with their disk writes, and jmt at 18,000 in memory. We need 800,000.

## The design

The root is defined by the contents alone, so the layout is free. It is binary forks above, and sorted buckets of
up to 16 leaves below. A bucket is one allocation and keeps its inner hashes, so a change rehashes one path
through it. A block sorts its keys, looks them all up, judges with no further reads, and writes in one descent.
Changed paths are copied and the rest is shared, so every block yields an immutable view.

All figures are from `cargo run --release -p tally-ledger --example measure -- ARGS`, with 3 million accounts, on a
32-core machine that was busy with other work (load average 45-100). Each cell lists three alternating runs.
CPU is that of the ledger's threads, freeing included. It was up to 40% lower at other times of the same day,
so compare only within a table.

## Views against a lock

Copying costs time, so we also built the usual alternative: write in place behind a read-write lock (21530cc,
removed in b389275). `--sizes 4000,100000 --blocks 15 --readers 2 [--lock]` asks for 100,000 account proofs a second
beside the blocks.

| Block | | Median time, ms | CPU, ms | Proofs' p99, ms |
|---|---|---|---|---|
| 4,000 | Views | 10.7, 10.5, 10.4 | 61, 58, 57 | 0.33, 0.42, 0.39 |
| | Lock | 8.1, 7.9, 8.0 | 38, 38, 39 | 7.2, 7.9, 7.2 |
| 100,000 | Views | 136, 142, 136 | 844, 893, 885 | 0.59, 0.62, 0.59 |
| | Lock | 120, 118, 129 | 657, 625, 661 | 148, 180, 177 |

The lock wins on CPU, by a quarter to a third. We kept views all the same:

- Behind the lock every read waits for the block, and a slow read delays the next one.
- A read from disk that fails half-way leaves trees written in place unusable. With views, an error changes nothing.
- A checkpoint needs a frozen state in any case, and so does a block that is applied but not yet attested.

That quarter is a real price: the trees are the largest part of a replica's CPU at the highest rates.

## Waiting for memory

The first version spent most of a large block waiting for one node after another. 922fac5 made 64 walks go in
step. 97c7e70 added real prefetches, fetches the next bucket behind the hashing of this one, and builds each new
fork directly. Before, it cloned both children and then dropped one, which touched a reference count for nothing.

`--spent 8000000 --sizes 16,4000,100000 --blocks 20`:

| Block | 025f967: median, ms | CPU, ms | 578cbb7: median, ms | CPU, ms |
|---|---|---|---|---|
| 16 | 0.61, 0.68, 0.58 | 2.3, 2.8, 2.1 | 0.44, 0.42, 0.38 | 1.0, 1.0, 0.9 |
| 4,000 | 12.2, 12.1, 11.6 | 91, 86, 84 | 10.7, 10.1, 9.8 | 73, 69, 72 |
| 100,000 | 165, 154, 171 | 1,300, 1,100, 1,300 | 175, 144, 147 | 1,100, 1,000, 1,000 |

That is about 15% less CPU. Two earlier pairs gave 806 and 792 ms against 688 and 668 for the large block. The smallest gains because work on
under 200 keys now stays on one thread, instead of waking eight.

In a profile of large blocks after the change, hashing pairs of nodes takes 18% of the ledger's samples, freeing
replaced nodes 18%, and copying buckets 7%. No other function takes over 7%.

## What did not help

- **Other bucket sizes.** In one run of all three at once, 8, 16 and 32 leaves took 957, 896 and 866 ms of CPU for
  the large block. The difference between 16 and 32 is within the noise, and the size is part of the page format.
- **Blaming the trees for an idle replica's CPU.** A replica used 0.44 of a core at 66 transactions/s, and we
  suspected spinning workers. But four small blocks a second cost the old code only 0.01 of a core. At 50
  transactions/s the ledger's threads now take 0.001-0.002, and the async runtime 0.10-0.14.
- **Hashing two paths at once** was not tried. A pair costs 57 ns in bulk against 112 alone, so it could save a tenth
  at most. It needs a separate pass, and the hashing is what now hides the cache misses.

Link-time optimisation (`lto = "fat"`, one codegen unit) gave 135, 128 and 134 ms for the large block in the same
series, with 963, 927 and 946 ms of CPU.

[ledger-roofline.md](ledger-roofline.md) has the next round: hashing by level, and reusing dead nodes.
