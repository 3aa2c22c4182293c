# 200 million accounts: packed in memory, or idle on disk

## The problem

An account took 139 bytes, so 200 million took 28 GB. A checkpoint held one view while it wrote, and every node that blocks replaced meanwhile stayed
in memory, which could double that. The target is 20 GB with checkpoints, at 170,000 transactions a second on 8 cores, with the same roots.

An account's id and commitment are 64 random bytes, so 12.8 GB is the floor in memory. A bucket added 16 bytes of numbers and 32 of inner hash.

```sh
measure() { cargo run --release -p tally-ledger --example measure -- "$@"; }
```

Every transaction of `measure` changes one account and spends one note. Its payers are drawn evenly, which is the worst case for both designs.

## The two designs

**Packs** (5b99c4d1). From depth 20, up to 64 leaves lie in one node, with a hash for each group of about six. The keys lose their two shared bytes, and the
numbers their high ones. A write copies the pack and hashes one group again. A tree of under 5 million accounts never gets that deep.

**Idle accounts on disk** (552e3b70, removed in 56d501df). The account tree is saved as [an old era](late-claims.md) is: pages on disk, and in memory only
the leaves that have changed, with their hashes. That commit is enough for the race, but it changes the manifest and cannot list accounts.

We did not try a cache of whole buckets. By arithmetic, 30 million active accounts fall in five of every six, so it would hold nearly the whole tree.

## The race

`measure --accounts 200000000 --active 30000000 --dir DIR --sizes 21250 --interval-ms 125 --cold-blocks 8`, on 8 cores of an otherwise idle 32-core AMD EPYC.
Each column is one run. Packs ran for 1,600 blocks with `--checkpoint-blocks 376`, while the other 24 cores filled eras on the same disk. The rival ran 60 blocks alone, with no checkpoint beside them.

| | Packs | Idle accounts on disk |
|---|---|---|
| Memory | 16.0 GB at first, and **19.2 at the peak** | 1.6 GB, after 1.3 million transactions |
| A block: median, p99 | **49, 69 ms** | 124, 153 ms |
| Its CPU | 265 ms | 574 ms |
| Transactions a second, of 170,000 offered | **170,049** | 144,514 |
| A block after the page cache was emptied | 36 ms | **510 ms**, and 284 MiB read |
| The first checkpoint | 38 s | 90 s |
| Loading a checkpoint, partly cached | 11.8 s | Not timed. It reads only the changed leaves |

Packs win. The rival cannot keep up even with all 17 GB of its pages cached, at which point it has saved no memory. It would suit a ledger that is far larger and far calmer.

The packs' run passed through two whole eras, and its four checkpoints ended at 17,126, 18,244, 18,241 and 18,250 MiB.
**That is the state machine alone.** A replica adds its log's and its archive's caches, and whole replicas with 3 million accounts peaked at 2.0 GB at this rate, state included.
So a whole one is probably just over 20 GB. We could not run that: a network has three replicas, and their files did not fit on the 80 GB disk.

## Each change's own gain

These ran on a busy machine, where the same program's CPU time moved by a half between runs. The memory figures repeat to 1%.

| Change | Gain | Cost |
|---|---|---|
| Packs | 139 to 86 bytes an account | Not timed apart. Small trees have none |
| Most rows in an allocation of their own (3634ce94) | 50 million accounts took 3,812 MiB, not 4,134: 80 bytes each | Blocks of 5,300 took 55 and 68 ms of CPU, against 44 and 48. Profiles had the same shape, so part of that is noise |
| No view held for a checkpoint | The peak is within 40 MiB of the level after one | A long run lacks the leaves that were replaced meanwhile, so a short one follows it |
| One era in memory, not two (417de0ab) | 1.6 GB, by arithmetic | That era's late claims come from disk |

The second row is the allocator's rounding. A pack of 3.5 KB fell into sizes that are 512 bytes apart.

## What failed: packing the eras too

The first version packed every large tree. An era reaches depth 20 at 5 million notes, which a flood spends in 20 s. `measure --sizes 40000,40000,40000 --blocks 110`, side by side on a core each:

| | CPU for a block, up to 4.4 million spent | To 8.8 | To 13.2 | Memory by then |
|---|---|---|---|---|
| 675d7b9a | 120 ms | 131 | 143 | 1,789 MiB |
| Eras packed | 124 | 154 | **192** | 1,756 |

So it cost a third more and saved nothing yet. We think that the freed buckets' memory was of the wrong sizes for packs. Eras of the usual size are no longer packed (b8769ee0).
Three more pairs after that:

| | | | |
|---|---|---|---|
| 675d7b9a | 110, 198, 200 | 110, 142, 136 | 119, 120, 142 |
| Now | 114, 125, 139 | 144, 179, 185 | 112, 124, 132 |

Each side had one disturbed run, and the others agree.

## What is left

A transaction takes 12 µs at this size on 8 threads, against about 3 with 3 million accounts on one. Copying a pack moves 7 KB through memory, and a path has about 20 hashes, so the floor is near 2 µs.
Packs come cold from the allocator, where buckets reuse dead ones. Two cores of eight were enough, so we stopped there.
