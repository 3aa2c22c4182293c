# The ledger waits for memory

## The problem

On three 8-core machines the ledger ended near 330,000 transactions a second, against a target of 400,000. A replica spent 16.2 µs on
each, 7.2 of them in judging and the trees ([lanes.md](lanes.md)). Five minutes at 300,000 had a p99 of 1.5 s, and we suspected
checkpoints and eras.

All figures here are from one virtual machine with 32 Zen 5 cores, **half of them overloaded by builds throughout**. The same program's time
moved by a third between runs. Compare only within a table.

## The roofline, again

[ledger-roofline.md](ledger-roofline.md) priced a cache miss at 10 ns. We timed it, with 1,024 prefetches under way in 4 GB of huge pages:

| The misses fall within | 4 GB | 8 MB | 2 MB | 256 KB |
|---|---|---|---|---|
| ns for each, in six runs | 14 to 24 | 11 to 13 | 5 to 7 | 3 |

One more run had 18, 3.6, 2.7 and 2.2. In 1 GB the whole range cost only 6 ns. So much of a miss is finding its page, and the trees' profile
agrees: they stall on the prefetch instruction itself.

`bench-ledger` has one account and one nullifier for each transaction. In a block of 45,000, by arithmetic:

| For each transaction | µs |
|---|---|
| About 24 hashes, the leaves' and the lists' included, at 22 ns | 0.5 |
| About 30 misses at random (forks, their unchanged children, dead nodes), at 6 to 18 ns | 0.2 to 0.5 |
| About 60 cache lines of buckets, read and written in sequence, at 3 to 6 ns | 0.2 to 0.4 |
| Sorting, judging and planning | 0.4 |
| **The state machine** | **1.3 to 1.8**, against 3.1 to 4.3 measured |
| The id, TLS, BLAKE3, a checksum and three copies | 0.7 |
| **A replica, without its kernel's network** | **2.0 to 2.5** |

## Each change's own gain

```sh
cargo run --release -p tally-ledger --example measure -- --spent 3000000 --sizes 2000,45000 --blocks 30
```

Each row adds one commit. Times are in ms for a block, in three runs. "In turn" alternated on 8 cores of their own, and "together" ran at once on the busy cores.

| | CPU for 45,000, in turn | Together | CPU for 2,000, together | Decoding 2,000, together |
|---|---|---|---|---|
| Before (dc56c06) | 284, 217, 251 | 204, 205, 186 | 15.9, 13.3, 13.7 | 1.1, 0.97, 0.94 |
| Two sets of hash lanes (a9f3a56) | 261, 256, 247 | 196, 183, 196 | 12.9, 14.0, 12.2 | 0.99, 1.1, 0.92 |
| Building by level (ec0d32e) | **176, 185, 198** | **162, 154, 152** | **8.3, 10.3, 10.3** | 0.94, 0.98, 1.1 |
| Ids side by side (d742ecf) | 156, 183, 193 | 163, 140, 140 | 8.4, 10.3, 11.1 | **0.53, 0.61, 0.64** |

- **Two sets of lanes** are within the noise of a whole block. Hashing is a fifth of it, so we could expect 7% at most.
- **Building by level** takes off a fifth to a quarter. Each node is asked for a level before it is read, and a fork fills two cache lines, not three.
- **Ids side by side** take 0.2 µs off each transaction, on the threads that also serve the network.
- **A checkpoint's overlapped misses** (5e9c8e6): 93 MB were written to a file system in memory in 330, 273 and 291 ms, against 525, 346 and 679.
- **One pass for a block's tags and nonces** (c7e2f9c): the passes that it merges were about 1% of a replica. Not timed apart.
- **Spares by range of keys** (1c7bf17) are below.

### Spares by range of keys

A tree that has just been loaded lies in memory in the order of its keys. Each thread kept its own dead nodes and reused them for any key, which
shuffled that. With accounts alone, writing, reclaiming and looking up took 1.4 times the hashing's time at first, and 2.4 times after 250 blocks.
Now each of 128 ranges keeps its own.

| Blocks of 45,000, all running at once | By thread | By range |
|---|---|---|
| 180 blocks: the ledger's time outside the kernel, over its hashing's; one run | 5.05 | 4.67 |
| 260 blocks, the same, with a first version; one run | 4.96 | 4.31 |
| `--blocks 540 --checkpoint-blocks 178 --dir DIR`: CPU in ms; two runs | 203, 202 | 199, 199 |
| The slowest 8 blocks in a row in those, in ms | 830, 1,000 | 1,100, 966 |

**So it gains 2% where it matters**, after we had believed 8 to 13%. We think that a checkpoint does much the same: while it holds a tree, the live
one is copied to new memory in order. Blocks of 2,000 did not change. Keeping only forks by range gained 2% in the second row's run. Larger pools, and
allocating 32 KB for a range at a time, were each within 2%.

### That nothing else changed

`measure --dir` with small eras and old claims gives the same headers at dc56c06, 5e9c8e6 and 1c7bf17, and checkpoint folders that are the same
byte for byte. Old and new restart from each other's folders and still agree. Under QEMU, 5e9c8e6 reaches the same header on 64-bit ARM,
and on Haswell and Nehalem, which have no AVX-512. The random chains' blocks seldom filled two batches, so a new test holds blocks of up to 6,000
keys, some of them crowded, to the plain definition of a root.

## A whole replica

`tally bench-ledger --rate 170000 --seconds 23` on 16 cores, in alternating runs that were stopped before their audits. Each figure is the mean of three replicas.

| | 447d41e | 0b125db |
|---|---|---|
| µs for each transaction, without the store's threads | 11.1, 10.4 | **8.2, 8.4** |
| Of that, the ledger's workers | 7.0, 6.6 | 4.5, 4.6 |
| ms to apply a block | 57, 50 | 31, 34 |

That is still over three times the roofline, kernel included. A run of 0b125db at 60,000 a second, with frequent checkpoints, audited clean.

**A trap:** we passed both `--setting 'replica.store.location="none"'`, and 447d41e takes that for a folder's name. It went on copying every block, at 2.2 µs
each and twice the disk's bytes. The table leaves those threads out, but not what they cost the others.

On a quiet 32-core machine we then ran `--seconds 45 --gateways 4 --wait-ms 400` with `replica.resident_eras=1`, and with the same trap:

| Three runs each | 447d41e, with a store | 6388b8f (before the spares by range), with none |
|---|---|---|
| Committed a second | 292,496; 324,617; 322,468 | 304,622; 326,669; 335,942 |
| p99, ms | 741; 659; 641 | **1,044; 1,060; 1,046** |
| Refused a second | None | About 10,000 |
| The three replicas, µs for each transaction | 49.0; 42.4; 42.7 | 35.3; 35.1; 33.9 |
| The gateways | 28.2 | 32.8; 31.6; 31.1 |

So the rate hardly rose, the store may explain most of the replicas' gain there, and **the p99 got worse**. It was about 600 ms in most seconds, and 1.1 to 2.5 s about every
eighth. That is how often one of the three replicas begins a checkpoint. Receipts then stopped for about 250 ms, and we think that the refused callers' retries made the tail.
We did not find what causes that stop. The gateways cost nearly as much as the replicas: a third of their time is the proofs' signatures, and half of that is decompressing points.

Where a replica's time goes, at 200,000 a second and 9.9 µs, before the last two changes and with a checkpoint three times as often as shipped:

| | Share |
|---|---|
| Copying paths, and reclaiming dead ones | 24% |
| The network's threads: TLS, gRPC, ids, BLAKE3 and their system calls | 25% |
| The kernel zeroing new pages, on the other threads | 9% |
| Hashing the trees | 9% |
| Lookups | 6% |
| The rest of the ledger's threads: sorting, judging, planning, waking | 10% |
| The log, the archive, summaries and checkpoints | 17% |

## Checkpoints and eras

`measure --sizes 45000 --blocks 1100 --checkpoint-blocks 178 --dir DIR` applies 49.5 million transactions with eras of the shipped size, so one era goes
to disk beside the blocks. On 8 cores, in one run, a block took a median of 36 ms and at worst 127. The slowest 8 in a row took 662 ms, where 360,000 a
second allows 1,000. **So the state machine alone does not explain the p99 of 1.5 s**, though such a run of blocks is over twice as slow as usual. With a share of 4 cores it only just keeps up, as the table of spares shows.

The next suspect is the disk. By arithmetic a flood's checkpoints write about 130 bytes for each transaction, in bursts, beside the log's 422. Those
machines' disks took 170 to 340 MB/s. We did not test that.

## What did not help

| Attempt | Result |
|---|---|
| Buckets of 8 or 4 accounts (15b1fb3, undone in 3858cfe) | For 45,000: 162, 146, 141 and 144, 141, 143 ms, against 165, 150, 144. For 2,000 no better. Loading 3 million took 20 to 100 MB more |
| Reclaiming and counting references between groups of hashes, to hide their misses | 7% slower. The stall stayed on the prefetch, which led us to the pages |
| Listing a block's keys in one pass on one thread | 165, 150, 144 ms, against 171, 147, 144 |
| Keeping freed memory for two minutes. We blamed the allocator for giving it back after each checkpoint | 197 against 204 ms, and 33 against 34 s in the kernel, in one run. The allocator was keeping it anyway, and the faults are the trees' growth |
| Blaming the workers' wake-ups, at 8% of a profile | Profiling by process caused most of that. By core it is about 2% |
| Hashing a copied batch once on the leader, not once for each follower | Not built. It is worth under 1%, and the leader knows a batch there only by its last bytes, so two batches could be given one name |

## What is left

**400,000 under 1 s was missed on one machine, and has not been run again on three.** Trees written in place remain the one large lead, at about a sixth of a replica by the
profile above. Readers of the attested block, and checkpoints, still need a tree that does not change.
