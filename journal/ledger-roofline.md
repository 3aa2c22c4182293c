# The ledger's roofline, and the way towards it

## What one transaction must cost a replica

The evening's mix is half payments and half claims: one account, and half a nullifier and half a note, on average.
The hashing rates were measured on the test machine (AMD EPYC with AVX-512). The rest is arithmetic.

| SHA-256 of two nodes | ns |
|---|---|
| One at a time | 92 |
| Two at a time, with the SHA instructions | 48 |
| Sixteen at a time, with AVX-512 | 26 |

A key in a tree of 3 million lies about 22 levels down, and a block of n keys shares the top log2(n).

| For each transaction | A block of 2,100 (the peak) | A block of 70,000 |
|---|---|---|
| Tree hashes, leaves and the block's own lists included | 23, or 0.6 µs | 15, or 0.4 µs |
| Cache lines touched, with paths copied | 130, or 1.3 µs at 10 ns each | 100, or 1.0 µs |
| The intent's id, TLS, a checksum and three copies of 420 bytes | 0.7 µs | 0.7 µs |
| **CPU** | **2.6 µs, or about 9,000 cycles** | **2.1 µs, or about 7,000 cycles** |

| Bytes for each transaction | |
|---|---|
| From a gateway, and from the leader to each follower | 422 in `bench-ledger` (454 in version 1) |
| To each gateway's feed | 72, and the notes if it wants them |
| On disk, once: the entry, the block's index and the mailbox row | 422 + 26 + 8 |
| Checkpoints and merges | About 60 in a flood |

So three replicas on one disk of 500 to 900 MB/s stop between 320,000 and 580,000 transactions a second, whatever the CPU does.
A read of an account must touch about 70 cache lines and send about 1.3 KB: 2 µs. At the peak that makes 0.05 cores for blocks
and 0.02 for reads on each replica. Everything above that is waking threads, system calls and waiting for memory.

## The trees

```sh
cargo run --release -p tally-ledger --example measure -- --spent 4000000 --sizes 1600,1600,70000 --blocks 20
```

Each transaction here has one account and one nullifier, so a block of 1,600 has as many keys as one at the peak. The table
gives the CPU for a block in ms, in three alternating runs at a load average of 50 to 65. Each row after the second is the new code with one change taken out.

| | 1,600 | 70,000 |
|---|---|---|
| Before | 20.3, 27.6, 27.8 | 517, 533, 533 |
| **After** | **12.6, 9.1, 13.5** | **299, 254, 319** |
| Without reusing dead nodes | 23.1, 15.9, 22.4 | 459, 415, 372 |
| Without AVX-512, so two hashes at a time | 17.8, 15.4, 13.0 | 366, 379, 333 |
| With 12 threads for small blocks, not 4 | 20.4, 24.6, 23.7 | The same code |

In the calmest of the three runs the small block took 4.1 ms against 3.6 before, and the large one 39 ms against 55.

- **Hashing by level.** A batch of 128 leaves lists its hashes from the top down, and computes each level in one call.
  `hashtree` has a 16-lane routine but never picks it on a processor with SHA instructions, and it hashes only pairs. So we wrote
  the lanes on `fearless_simd`, with no unsafe code, and leaves use them too. A test holds them to the `sha2` crate.
- **Reusing dead nodes.** A separate thread used to walk each dead view to free it, and the allocator then handed the same memory out
  cold. Now the dead tree is split by key range along with the new leaves, and each batch writes into the nodes that it has just
  found dead. A view that is held for long, as by a checkpoint, still goes to the other thread.
- **Few threads for small blocks.** Each thread of a pool spins for about a millisecond a block.

### What went wrong

- **Hashing by level and reusing nodes first gained almost nothing** (27 against 30 ms on one core). We had expected half. `std::sync::Arc`
  needs a locked instruction to show that a node is unique, which waits for every cold write before it. We had also dropped a prefetch.
  `triomphe` has no weak count, and needs only a load.
- **Smaller batches**, of 24 or 48 leaves, were no better. We had blamed the size of the cache.
- **We blamed the allocator for page faults**, which were a tenth of a young replica's profile. Turning off its purging changed
  nothing (49.5 against 50.4 µs). They are the caches of recent blocks filling up.
- For ten minutes the baseline looked twice as slow as it is, because the copied program's name made its generator count as a ledger thread.

### Writing in place

The trees are still about twice the roofline's memory time, and hashing is a fifth of them. Writing in place would save the copies and
the reference counts, which are about 40% of what is left. We did not build it again. The tip must answer reads while the next block is applied and
attested, and a checkpoint holds one state for many seconds. In place, that needs an undo log of hashes for each block,
kept for as long as the oldest view.

## Beside the trees

| Change | Gain |
|---|---|
| Account reads that arrive together walk the tree in step | The walks fell from 13% of a replica's samples to about 4%, in two noisy profiles at half the peak |
| A bitmap of each mailbox run's tags | A search of 4,000 blocks of 1,000 notes takes 2.0 µs, against 11.3 after a restart, which has no bitmaps |
| Small blocks' indexes are written together | One sync for up to 32 blocks, in place of one each. Not timed |
| Looking for gaps no longer walks the blocks in memory | It did so ten times a second, and an idle chain keeps over 100,000 there. Found by reading; not timed |
| No long polls, and 6 read threads in place of 10 | Not timed apart |

Checkpoints and index bytes were left as they are. Together they are under a fifth of the disk's bytes, and the rest is the entries themselves.

## A whole replica

`tally bench-ledger --rate N`, with the released program and beae3ea running at the same time on a machine with a load average of 60 to 110.
Each figure is one run: the mean CPU of the three replicas over 15 s, in cores. It has no reads, and it includes the changes in
[replica-costs.md](replica-costs.md).

| Transactions a second | Release 0.1.0 | beae3ea |
|---|---|---|
| 17,000 | 0.54 | 0.26 |
| 50,000 | 0.99 | 0.60 |

That is 12 to 15 µs for a transaction, five or six times the roofline. At half the evening peak, with its reads, a follower's samples were 58% in the async
runtime and its system calls, 19% in the trees and 15% in mailbox reads, before the bitmaps.
