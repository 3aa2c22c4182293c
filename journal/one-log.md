# Where one log stops being enough

Every replica stores and judges every transaction. This entry gathers what that costs, and says which limit comes first. The rates in the last column are worked out. [One run](ledger-on-a-fleet.md) has since checked the first row, and made 522,000.

| Of one replica | Measured | It gives out at |
|---|---|---|
| Cores, with 3 million accounts | 13 to 14 µs a transaction, [on hardware threads without AVX-512](ledger-on-one-disk.md) | 550,000 a second on 8 |
| Cores, with 30 million | The ledger's threads take 9 to 11 µs, and the rest 7 or more, [on a fleet](judging-first.md) with its reads on mirrors | About 450,000 on 8 cores of its own, and half of that on a host that withholds half |
| Judging in order, which no core shares | 20 ms of a block of 70,000, by a fit of runs on 1 to 8 cores | About 3 million, on any number of cores |
| The disk | 500 to 650 bytes a transaction | 1.1 million at 700 MB/s |
| The link | 422 bytes in, and as many to each follower unless gateways [send them copies](direct-bodies.md) | 2.5 million at 10 Gbit/s |
| Memory | 80 bytes an account: [19 GB for 200 million](packed-trees.md) | About 3 billion accounts in 256 GB. A restart then loads for 3 minutes |
| Late claims with nothing cached | 12 to 14 KB from the disk for each | [32,000 of them a second](cold-claims.md) on this class of disk |

**So one log on machines of 8 cores is enough up to about 400,000 transactions a second, which is 240,000 payments.** Larger machines should reach about a million, where the disk binds. The pool of workers would first have to grow past its 12 threads.
Size binds before that in one case: a cache far smaller than the eras, with over a fifth of 170,000 claims a second late. A faster disk mends that, and so would a split of the eras among replicas' disks. Neither needs a second log.

## Spent notes, from 100 to 400 million

`measure --accounts 1000000 --sizes 21250 --old-shares 0,0.1,0.5 --blocks 12 --cold-blocks 5 --steps 8` ran once at each size, on four cores of a machine with a load of 70 to 330. The program got about one of them, so the table gives CPU and bytes, and no waits.
A cold block begins with all of the ledger's files dropped from the page cache. 400 million is what the disk had room for.

| Spent notes, millions | 101 | 200 | 400 |
|---|---|---|---|
| On disk, MiB | 4,591 | 9,001 | 18,062 |
| A block with no late claim, ms of CPU | 123 | 125 | 118 |
| A cold one with a tenth late: ms of CPU; MiB read | 326; 31 | 400; 33 | 387; 36 |
| With half late | 979; 128 | 985; 140 | 892; 153 |
| Memory after loading, and at the end, MiB | 205; 509 | 1,597; 1,948 | 1,557; 1,934 |
| Open files | 11 | 17 | 28 |

CPU and memory are flat. The first column's newest era had just begun, and the others' were nearly full, which is the 1.4 GB between them. Open files grow by one for an era, up to 256.
Bytes grow by a tenth with each doubling, since fewer claims share the top of an era. They stop growing once none do: a path has at most six pages.

**At 20 billion** there are 1,192 eras in 940 GB. Memory stays at one era and `late_claim_bytes`. The top three levels of pages take 1.3 MB of cache an era and stay there, so a late claim reads three or four pages. [1,024 small eras](cold-claims.md) kept 260 files open.

## Whole replicas

`lab/large-ledger --accounts 30000000 --active 300000 --rate 5000` ran once on the same starved cores, and its audit was clean. A replica took at most 3.4 GB. It served again 10 s after a kill, and 39 s after losing its disk.
The shared disk had room for no more. [144 million](upkeep-at-size.md) is still the largest run.

## Why half of the claims cannot be late and cold

The target was a block in 60 ms with an empty cache. That is met only by the part after the close, [29 to 41 ms](cold-claims.md), while the whole block takes 300. We worked out what another layout could do on a disk that reads 110,000 pages a second, or 68,000 runs of 12 KiB. None was built.

| Layout | Reads for a claim | The disk's time for 10,625 claims | Memory at 20 billion |
|---|---|---|---|
| As it is | About 3 | 330 ms | None |
| Guess the bucket's place, and read it with its parent | 2 | 240 ms | None |
| Keep depth 16 in memory, and read the 12 KB below it at once | 1 | 156 ms | 3 GB |
| Keep depth 18 in memory | 1 | About 110 ms | 12 GB |

Only the last keeps up with a block in 125 ms, and its memory is not flat. Even one page for a claim takes 97 ms, so 60 needs a faster disk.

## Verdicts before the block

[They would save about 50 ms](open-blocks.md#not-built), and need a second kind of receipt and five times the attestations. The last fleet's calm p99 from a batch to its receipt was 280 ms, and its misses were hundreds of ms, from hosts that withheld cores.
More rounds of attestations would give those hosts more chances to hold a payment up. So they stay unbuilt.
