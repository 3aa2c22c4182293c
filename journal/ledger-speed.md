# The ledger alone: 400,000 a second

## The problem

The target is 400,000 committed transactions/s for 60 s with a p99 under 1 s, on one 32-core machine that also runs
the generator. At 84cafe2 three runs gave 392,000 to 406,000/s, **and a p99 of 1.2 to 1.3 s**. Whenever the ledger is slower
than the offer its queues fill, and full queues are that wait. A 20 s run had a p99 of 727 ms, so short runs
flatter it, and we believed one for two hours.

It turned out to be three limits, one behind another: page faults, CPU and the disk.
[older-figures.md](older-figures.md) has the final figures.

## The first round: profiles of 4 s

| Attempt | Result |
|---|---|
| At first the generator signed each proof in full (93d303b, an older Zen 3 machine, 20 s) | 286,000, 307,000 and 296,000/s. The generator took 23 of each transaction's 90 µs |
| Preparing the signatures' nonces before the run (92fa04d) | The generator takes 8 µs, on a faster machine. This is a gain of the benchmark, not of the ledger: each signature costs a gateway the same |
| Prefetching tree nodes and copying only changed paths (97c7e70, [state-trees.md](state-trees.md)) | 15% less CPU in the ledger, and 3 to 9% more throughput than the baseline |
| Offering 404,000/s instead of 420,000, 60 s | 385,902/s, p99 1,245 ms. The dips are deeper than the margin |
| Shorter queues (`MAX_BYTES_PER_SECOND = 224e6`, `UNORDERED_UNITS = 24 << 10`), 60 s | p99 881 ms, but 336,695/s |
| Thin link-time optimization (4df7d28), 60 s | 395,170/s, p99 1,308 ms. No gain to be seen |

We concluded that the machine was out of CPU. A profile of the first seconds could not show that this was only a third of it.

## The second round: the whole minute

We profiled all 60 s, and every 3 s noted the idle share, the disk's rate, and each replica's time to apply a block and
to commit a seal. Each row is one run of 60 s. They were for finding the way: only the first was audited, and the host's other tenants
moved the idle share by up to 15 points between runs. So no single row proves its gain.

| Change | Offered | Committed | p99, ms | What the timeline showed |
|---|---|---|---|---|
| None (84cafe2) | 420,000 | 370,892 | 1,577 | 5 to 9% idle. At each checkpoint, zeroing pages took 4 to 5 cores |
| Fat link-time optimization and AVX-512 signatures | 420,000 | 363,255 | 1,459 | From 27 s on, a third of the machine idle, and the log's writers faulting in page cache |
| No LTO. Checkpoints in turns, floods leave the page cache, statements fetched ahead | 420,000 | 380,329 | 1,297 | The writers' CPU halved. 7 to 12% idle |
| 16 ledger threads, and no memory returned to the kernel | 408,000 | 376,421 | 1,139 | No change |
| Libraries without overflow checks, and the leader holds batches (9abfa5f) | 408,000 | 373,474 | 1,189 | 12 to 20% idle while refusing 35,000/s, so not CPU |
| The generator compares paths after the run | 408,000 | 401,046 | 904 | One dip of 9 s, in which a seal took 200 ms to commit instead of 6 |
| A checkpoint rests after any slow sync | 408,000 | 396,006 | 800 | The same dip, 12 s long. Dropped: it would also have slowed every checkpoint on an ordinary slow disk |
| 12 threads (de5d5e8) | 420,000 | 395,009 | 675 | 25 to 40% idle. The dip lasted 27 s, at 341,000 to 394,000/s |
| Checkpoints give way to a waiting log, groups of 32 MiB, a third more room in the gateways (f9448c9) | 420,000 | 406,173 | 840 | The dip lasted 33 s, at 352,000 to 420,000/s |

### Page faults

On a virtual machine a new page costs a fault in the host too. All three replicas began a checkpoint at the same block. Each then
held a frozen tree while the live one was copied away from it, and all grew by gigabytes at once. Taking turns (c7f3513) leaves a majority
undisturbed, which is all that a block needs. The bodies, meanwhile, took 570 MB/s of new page cache on the one thread that
every commit waits for. They now reuse the same 256 MiB (d226f2f). We did not use `O_DIRECT`, because recipients read
their notes from those files within the second. At the evening peak nothing is dropped.

### CPU

At 401,000/s, in cores:

| | Cores | Mostly |
|---|---|---|
| Three replicas | 14.8 | The trees 11.0, of which hashing is about 3 and the rest is walking, copying and freeing nodes |
| Two gateways | 6.3 | Decompressing each signature's point 1.7; copying bytes 0.7 |
| The generator | 3.4 | Signing, and moving bytes |

- **`overflow-checks = true` had reached every library.** Without it the curve's squarings fell from 1.76 to 1.54 cores. Our own crates keep it.
- **The curve library's AVX-512 code is compiled out by default**, though it checks the processor at run time. With it, the sum of points fell
  from about 1.4 cores to 0.5. It is set in `.cargo/config.toml`, so `cargo install --git` goes without.
- **Fat LTO** made the build take 7 minutes on a busy machine, and the replicas' CPU for each transaction fell by 6%. Not kept.
- **Fetching statements ahead** mostly moved the stall into the prefetch. It saved about 0.2 cores where we had expected 1.
- **The generator** hashed 17 nodes for every receipt. It now fingerprints them, and compares that with the audited chain (de5d5e8). That freed
  1.1 cores, and was the step that first passed the target. **It is a gain of the benchmark, not of the ledger.**

### The disk

Three threads that only write and sync get 2,200 MiB/s for about 15 GB, and then 672 MiB/s for a while: the host's cache, and then its disk.
Three replicas at 400,000/s write 550 MB/s of bodies and about 150 MB/s of indexes and checkpoints. So in the slow phase the disk is
the limit, and nothing but fewer bytes can raise it much. What could be won was the checkpoints' share, and keeping the queue full:
with 96,000 transactions allowed in flight and 250 ms to commit, the gateways themselves capped the rate at 384,000/s.

The price is that under a lasting flood a checkpoint takes up to 33 s instead of 3, so a restart then has more to replay.
The pause is tied to the log's unsynced bytes, which stay far below the threshold at the evening peak.

## A wrong yardstick for overload

To see whether the ledger keeps 90% of its rate at twice the load, we compared offers of 560,000 and 1,100,000. But the ledger now took nearly
all of the 560,000, so that was no proof of its limit. An offer of 680,000 then showed that the limit is about 555,000, so the first
comparison stands. Doubling 680,000 gave 88 to 90%. At d88dda7, for 15 s each:

| Offered a second | Committed a second | Offered 1,100,000 and 1,360,000 |
|---|---|---|
| 560,000 | 569,734; 560,550; 556,137 | 553,244; 572,147; 572,831 |
| 680,000 | 546,220; 563,930; 551,687 | 481,448; 507,379; 486,269 |

A little other work overlapped the first two pairs of the last row.

## A thin margin

| 60 s, alternating | `baseline`, a second | New, a second | New p99, ms |
|---|---|---|---|
| d88dda7, Zen 4 | 358,187; 393,498; 392,654 | 414,645; 407,564; 404,785 | 841; 781; 926 |
| de9decd, Zen 5 | 401,158; 354,732; 398,642 | 419,989; 405,012; 394,939 | 494; 799; 855 |
| de9decd, Zen 5, the next day | 407,587; 402,754; 405,634 | 416,197; 418,776; 420,257 | 700; 584; 484 |

We ran the third set because one run of the second had missed the target, and we report both. We did not profile the run that missed.

## Not tried

- Writing the trees in place, which [state-trees.md](state-trees.md) measured at a quarter of their CPU, and rejected for the readers' sake.
- Sending a block's header once for all the receipts on a session. We estimate a core, and it would change the API.
- Checking each batch once on the leader instead of twice: 0.3 cores.
- A disk for each replica, as any real deployment has. The target says one machine.
