# Late claims: patches over an era's pages

## The problem

At 100,000 notes a second an era lasts under three minutes, so a wallet that claims an hour later claims from disk. [The first design](nullifier-split.md) was made for a few such claims.
It kept each one's whole path in memory until the next checkpoint, which wrote them all as pages. With half of all claims late, in 200 blocks of 21,250 over four old eras:

| One run each, on 4 busy cores | Paths in memory | Patches (58a80f27) |
|---|---|---|
| Memory gained, at the peak | 2,202 MiB | 769 |
| Written, with the accounts' runs | 2,764 MiB | 1,035 |
| The two checkpoints | 8.1 and 13.7 s | 1.5 and 2.4 |
| The slowest block | 915 ms | 298 |
| CPU for a block, and for checkpoints beside it | 299 and 98 ms | **455** and 19 |

Both ended at the same header. The patches were still within their budget, so that column has none of the cost of turning them into pages.

## The options

| Design | For each claim | Verdict |
|---|---|---|
| Paths in memory, with a checkpoint whenever they reach 1 GB | 2.6 KB held, and 2 KB written before merges | Worked out only: a checkpoint every 4 s, each with new files for backups and peers |
| Several levels of sorted runs on disk | The fewest writes, but a read in every level | Worked out only: random reads are already the limit |
| New leaves alone in memory | 40 bytes | Worked out only: a restart would read every one's path again to get the root |
| **New leaves, and the hashes that they changed** | About 170 bytes | Built |

A patch is a trie with a node for each page on the way to a new leaf. It has hashes but no pointers, so it is valid over any files that hold the older leaves.
Adopting a checkpoint then reads no page, where the first design read every path that had changed during the write.

A claim reads its pages from the top each time, lays the patch over them, and hashes the result in one pass against the era's root. That one check covers the pages and the patch.
A checkpoint appends what each patch has gained. Over `late_claim_bytes` it writes the largest as pages, since those have the most leaves on each page.
A checkpoint is also due when patches have gained 256 MiB (c8dfb078), because one transaction may claim 1,024 notes.

The price is that nothing read is kept. That loses CPU when a few eras take all the claims, as above, and each path is read a second time when its patch becomes pages.

## Each change's own gain

**No nodes for the forks beside a path** (2e950e4c). A page has 15 forks, and a claim needs four. The others were cold by the time they were freed.
10,000 late claims took 301 ms of CPU, against 386, in one run each. We had expected 16 µs a claim, and it is about 26. Hashing is a tenth of the profile, and the rest is spread thin.

**Eras as a shared Merkle list.** Each block used to copy and hash the list of all eras. `measure --accounts 10000 --era-size 1024 --spent N --sizes 16 --blocks 1000`, median µs for a block:

| Eras | 675d7b9a | Now |
|---|---|---|
| 6 | 85, 92, 104 | 99, 87, 87 |
| 1,200, as at 20 billion notes | 347, 271, 413 | 84, 87, 78 |
| 10,000 | 2,000 | 106 |

Not timed apart: neighbouring pages are read in one call, a cached page needs no `fadvise`, and an era may have eight files of pages before any are folded.

## At size

`measure --dir DIR --spent N --blocks 0`, and then `measure --dir DIR --sizes 21250 --interval-ms 125 --old-shares 0.5 --blocks 720 --checkpoint-blocks 140 --cold-blocks 8`.
That is 85,000 late claims a second, spread evenly, which is the worst case. The two ran once, at the same time, on 8 cores each of an otherwise idle 32-core AMD EPYC with one disk.
We meant the second to have a billion, and its filling ran out of time.

| Spent notes | 101 million | 805 million |
|---|---|---|
| Transactions a second | 170,056 | 170,028 |
| A block: median, p99 | 69, 103 ms | 69, 107 ms |
| Its CPU, and the checkpoints' | 445 and 49 ms | 473 and 85 ms |
| Written in 90 s | 6,009 MiB | 7,792 MiB |
| MiB of memory after each checkpoint | 1,174; 1,594; 2,159; 2,480; 2,494 | 1,237; 1,815; 2,212; 2,369; 2,454 |
| Loading | 0.16 s | 0.16 s |
| A block after the page cache was emptied | **184 ms** | **332 ms** |

So a block's cost is flat while the pages are cached, which that machine's 128 GiB allowed. **With nothing cached it misses the rate**: a claim reads 10 to 16 KiB, and that disk gave 32,000 claims a second.
A replica of 32 GiB lies between the two, by how the claims' ages are spread.

Ninety seconds do not reach the rewriting of whole eras. For that we gave three eras the share of the budget that each has at a billion notes:
`--sizes 550 --old-shares 1 --blocks 7000 --checkpoint-blocks 376 --late-claim-bytes 27000000`. A claim then cost 1.6 KB of writes and 18 µs of the checkpoints' CPU.
Memory stayed between 338 and 375 MiB over the last 8 of 18 checkpoints. Those that rewrote eras took 10 s, and the others 2 to 5.

### Waits

`tally bench-ledger --rate 170000 --seconds 35 --gateways 4 --era-size 1000000 --late-claims N`, with three replicas on 24 cores and no store. One run each, and both audits were clean. Late claims begin after about 10 s.

| Late claims | p50 | p99 | A replica's CPU for a transaction | Its memory |
|---|---|---|---|---|
| None | 156 ms | 247 ms | 12.3 µs | 1,948 MiB |
| Half | 194 ms | **297 ms** | 19.5 µs | 2,073 MiB |

**That is a fifth more, and the target was a tenth.** The 50 ms would be a tenth of a phone's whole wait, but we did not measure that.
The next step is to read a batch's paths when it is ordered, and not when its block closes. That would take both the hashing and the disk out of the wait.

## Twenty billion, worked out

| | |
|---|---|
| Eras | 1,192, which add nothing to a block or to the budget of memory |
| Disk | 950 GB at 47 bytes a note, and up to twice that for the eras that still get many claims |
| Retention | For ever, since a note never expires. That is 20 weeks at a billion a week |
| A claim | About four uncached pages if claims are spread evenly, so 50,000 a second need 200,000 reads a second, and about as many again to write patches as pages |
| A rebuild | 80 minutes at 200 MB/s, since a wiped replica fetches every era before it serves |
