# Why replicas and mirrors grow under a steady load

## The problem

Replicas and mirrors [gained 3 to 4 MB a minute](upkeep-at-size.md#memory-over-a-long-run). That could be a leak, or bounded pools that fill slowly. We found only pools, and changed nothing.

## Heap profiles

11e7f655 was built with the system's allocator, and ran under jemalloc's sampling profiler for 20 minutes. The load was 600 transactions a second from 5,000 wallets, with eras of 20,000 notes, no store and 1 MB of recent blocks.
The machine was busy, so this run and the two in the last section are invalid as timings. Their audits were clean.

| Live MB, after about | 3 minutes | 5 | 10 | 15 | 20 | Its bound |
|---|---|---|---|---|---|---|
| A mirror, in all | 15.9 | 19.8 | 21.5 | 23.9 | 24.5 | |
| Its trees' buckets | 6.0 | 8.8 | 9.5 | 11.6 | 12.9 | The state, and 128 spares of each size for each of 128 ranges of keys |
| Its trees' copied forks | 1.0 | 1.6 | 1.6 | 2.2 | 3.0 | The state, and 4,096 spares for each range |
| Its cache of the chain's tree | 0.2 | 0.2 | 1.0 | 1.1 | 1.0 | 32,768 nodes |
| Its mailbox index's sieves | 0.2 | 0.2 | 0.5 | 0.6 | 0.9 | 2 bytes a row, only in runs of up to 4 million rows |
| A replica, in all | 149 | 189 | 194 | 193 | 200 | |
| Its receive buffers, which we take to be held by the log's cache | 92 | 125 | 124 | 123 | 125 | 64 MiB of payloads |

## Spares or a leak?

The trees' nodes were still growing, and a profile cannot tell a spare node from a lost one. So the ledger's `measure` example ran the same shape as fast as it could, with a counting allocator, once as shipped and once with no spares kept:
`--accounts 5000 --sizes 75 --blocks 230400 --era-size 20000 --spent 1000 --checkpoint-blocks 480 --dir DIR`. That is eight hours' worth of blocks, and 864 eras.

| Mean live MB in hour | 1 | 2 | 4 | 6 | 8 |
|---|---|---|---|---|---|
| As shipped | 14.0 | 17.5 | 20.5 | 22.7 | 24.1 |
| With no spares | 5.8 | 6.0 | 6.2 | 6.5 | 6.8 |

So the growth is the spares, and it slows. What remains comes to 1.3 KB for each era, and a real era has 16 million notes.

At the evening peak's size (`--accounts 3000000 --sizes 2125 --blocks 28800 --era-size 4080000`), an hour's worth made 15 eras. At the end of every one, 506 MB was live, to within 1 MB.
The resident size was 1,060 MiB at minute 16, and 1,068 MiB at minute 60.

## The whole processes

The shipped program ran the first load twice, once with `MIMALLOC_ALLOW_THP=0`. These are median resident MB.

| Until minute | 6 | 10 | 20 | 28 | 34 | 40 |
|---|---|---|---|---|---|---|
| A replica | 345 | 355 | 388 | 400 | 399 | 408 |
| Without huge pages | 237 | 258 | 273 | 283 | 287 | |
| A mirror | 164 | 167 | 180 | 180 | 184 | 184 |
| Without huge pages | 85 | 91 | 97 | 98 | 105 | |

We suspected huge pages of the growth. They cost 80 to 120 MB a process, but the slope is about the same without them.

## What is not shown

A replica still gained 1 MB a minute between minutes 20 and 40, which is later than the profile reaches. No whole network ran for an hour at the peak.
We did not shrink the spares, since they exist to save cache misses in large blocks and cost little in small ones.

## Seventy minutes

9177c209 ran with its default settings at 200 transactions a second, from 5,000 wallets. A second network had twice that load, and 16 MiB of `recent_block_bytes` in place of 256. These are anonymous resident MB, for the mean of three replicas and for a mirror.

| Transactions so far | 120,000 | 240,000 | 360,000 | 480,000 | 600,000 | 840,000 |
|---|---|---|---|---|---|---|
| Default: a replica; the mirror | 277; 123 | 356; 162 | 410; 200 | 444; 246 | 487; 284 | 568; 360 |
| Small cache | 249; 114 | 310; 133 | 331; 138 | 343; 163 | | |

So a replica had **not levelled off** after 70 minutes, and still gained about 330 bytes for each transaction. With the small cache it gained about 150 from 240,000 on, and had 387 MB at 760,000, after 32 minutes.
A little over half of the growth is therefore the cache of recent blocks, which at this load needs well over an hour to fill. The newest nullifier tree also grows until its era ends, by up to 100 bytes a claim.
That and the spares may explain the rest, but we took no profile, so a leak is not ruled out. The next run should have small eras too. In the long run, gateways, the dispatcher and the prover stayed within 7 MB of their first reading.

## With small eras

a0bef2b0 ran for 85 minutes at 420 transactions a second, from 5,000 wallets, with 16,384 notes in an era and 16 MiB of `recent_block_bytes`. The machine was very busy. These are anonymous resident MB, for the mean of three replicas.

| Minutes | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 |
|---|---|---|---|---|---|---|---|---|
| A replica | 385 | 414 | 431 | 435 | 439 | 446 | 457 | 473 |

From minute 30 on a replica gained about 33 bytes for each transaction, a tenth of the earlier figure. So the cache and the newest era explain most of the growth. It still had not levelled off, and we took no profile, so a small leak is not ruled out.
The gateway, a dispatcher and the prover gained at most 4 MB after minute 10.

## With heap profiles, for fifty minutes

0795191e was built with the system's allocator, and ran under jemalloc's profiler at 300 payments a second from 5,000 wallets. It had eras of 16,384 notes, 8 MiB of recent blocks and no store. Its audit was clean. The machine was overloaded, so it is invalid as a timing.
Each cell is the mean of the profiles of two minutes, in live MB.

| Minute | 8 | 15 | 22 | 29 | 36 | 43 | 47 |
|---|---|---|---|---|---|---|---|
| The two replicas that fed a gateway | 203 | 214 | 218 | 228 | 226 | 229 | 229 |
| Of that, buckets, with their spares | 12 | 16 | 19 | 23 | 24 | 24 | 25 |
| The open chunk of the log's index, which is let go every 80,000 entries | 4 | 8 | 4 | 8 | 3 | 8 | |
| Patches of late claims, within `late_claim_bytes` | 0.3 | 0.8 | 1.3 | 1.5 | 1.8 | 2.2 | 2.8 |
| The replica that fed none | 195 | 210 | 216 | 231 | 231 | 242 | 245 |
| Of that, buffers of `PutJobs` | 4 | 8 | 13 | 18 | 22 | 26 | 27 |

**The last row was [a leak](bugs/hints-kept-by-a-replica-that-feeds-nobody.md),** though one that would have stopped at 33 MB. It is newer than the runs above, so it does not explain their 1 MB a minute. The spares may: they gained 0.6 MB a minute for half an hour, and then little.
What still grows steadily is the patches and the archive's runs, at 0.1 MB a minute together, and both have bounds. The gateways gained 1 MB in the first 14 minutes.
