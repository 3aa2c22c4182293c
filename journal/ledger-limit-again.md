# What binds `bench-ledger`, again

The target is 450,000 a second on 32 threads with a p99 under 1 s. **It is missed.** The first working version made 325,000 to 385,000, and 0.6.0 made 188,000 to 207,000.

## The limit

The generator, the gateways and three replicas share the 32 threads, so the target leaves 71 µs for a transaction, with no thread idle.

## The runs

Each is one run of 12 to 16 s on a quiet virtual EPYC, with 3 million accounts and the default store. The last two had a processor without AVX-512, and we did not note what the first two had.

| | Gateways | Committed/s | Refused/s | p99; longest, s | Gateways' µs | Replicas' | Generator's | Idle |
|---|---|---|---|---|---|---|---|---|
| 9c9b04e0, with watches | 2 | 149,000 | 41,000 | 5.5; 15.8 | 38 | 49 | 19 | 56% |
| The same | 6 | 258,000 | 33,000 | 2.8; 7.4 | 43 | 41 | 19 | 15% |
| With reservations and steps | 8 | 253,000 | 21,000 | 2.0; 6.9 | 45 | 43 | 19 | |
| The same again | 8 | 277,000 | 24,000 | 2.0; 7.8 | 41 | 39 | 18 | 13% |
| [The old record](ledger-speed.md), on a newer processor | 2 | 401,000 | | 0.9 | 16 | 37 | 8.5 | |

## What slowed it

We did not bisect. These are the profiles above, beside the journal's older figures.

1. **A gateway's table became one thread** (f6200d68). It takes 11 to 12 µs for a transaction, so two gateways stop at 150,000 with half of the machine idle. The default is now a gateway for every four cores. That is a gain of the benchmark's set-up, and not of the product.
2. **The gateways' cost grew with each release,** from 16 µs to [27](against-447d41e.md), [34 in 0.4.0 and 38 in 0.5.0](final-timings.md), and 41 to 45 now. Part of that is the processor. By the profile, watches (a60babcf) add about 5 µs: a key in three tables at the gateway, and a row from the replica, for each transaction.
3. **The generator's doubled.** It once made its signatures' nonces [before the run](failures-in-three-zones.md), outside the count, and now makes them during it. We did not trace the rest.
4. **The replicas' did not change.**

With 8 gateways the CPU binds, at about 100 µs, and the profile is flat:

| Share of the samples, without AVX-512 | % |
|---|---|
| Three replicas' trees and judging | 19 |
| The generator | 15 |
| The gateways' tables | 11 |
| Checking proofs | 10 |
| Copying bytes, in every role (also counted above) | 6 |
| The store | 2 |

No item is worth more than a fifth, and the target needs a third. So a machine's figure says little of the ledger now, and [a fleet file](../lab/fleet/ledger.toml) gives the replicas machines of their own.

## Why transactions starved

A refused transaction came back into the lane of retries (aa722c9c), which had one turn in eight, and was refused again. One in ten of all offers was refused, so a few waited for 16 s while newer ones took 0.3. The gate now lets proved transactions queue for 1 s, and does not rank a refused one behind a new one.

That helps, but **a wait can still exceed 2 s**. These are three runs of 20 s at 796ca2ee, with the default options, on a machine without AVX-512:

| Committed/s | Refused/s | p99, ms | Longest, ms | The log's commit, mean ms |
|---|---|---|---|---|
| 244,000 | 56,000 | 1,047 | 5,258 | 157 |
| 230,000 | 56,000 | 1,288 | 4,691 | 217 |
| 230,000 | 0 | 1,059 | 1,490 | 224 |

The log's commit took 16 ms in the earlier runs, so here the one disk probably bound first. A refused sender comes back at once, and among so many a few are refused again and again: the gate knows no transaction's age.

## A floor that grows with the fleet, and stays

The leader never grants a stream less than 64 KiB a block. With 54 gateways that is 85,000 transactions a second, whatever the ledgers can judge, and in the simulation narrow replicas fell to one block in 4 s.
We tried a floor of 256 KiB for all streams together, and 8 KiB for each. In the model of `tests/rules/credits.rs`, 54 gateways offered 54 MB/s in batches of 20 KB to a ledger that takes 8:

| | Longest wait for a proof, s |
|---|---|
| The lower floor alone. Every stream is in debt at once, an empty block is proved at once, and the share leaps back to a new leader's | 5.9 |
| No leap after a block in which a stream was in debt | 1.8 |
| And growth counted from the share, not from one long batch | 0.67 |

The last made three gateways at 10 MB/s wait 1.9 s in place of 0.44, and slowed the return after a stall of 3 s from 135 ms to 385. A slow return would cost more in a fault than the floor does in an overload, which the gateways' own windows also bound.
So we kept the floor, and [the patch](least-credit.patch). A share below one batch needs the leader to hand out turns, not bytes.

## Signatures as one sum

Half of a signature's check in [the lanes](curve-in-lanes.md) was doublings. From 32 signatures on, they are now checked as one sum with random weights, as the library's batch is, and share those.
A sum that fails is checked again one by one, so a forgery makes its batch about half as dear again.

`curve_cost` gave these µs for a signature, as the best of 200 tries on a busy Xeon, in a development build:

| | One by one, 8 or 16 | Sum of 64 | Sum of 512 |
|---|---|---|---|
| A key for each, as from a large pool | 12 to 16 | 8.3 | 7.1 |
| One key, as in `bench-ledger` | 13 to 17 | 5.6 | 3.6 |

**Its gain in `bench-ledger` is not measured.** The last two runs above were meant to show it, with the sum off and on, and we nearly reported their 10%. The profile showed that this machine had no lanes at all. So 10% is the noise between two runs.
