# The stairs at full size, with one gate and with reservations

## The question, before any machine was borrowed

[The last run](stairs-with-watches.md) gave way at 100,000 taps a second: gateways shed while they had room, shedding multiplied watches, and the load itself was late. Since then the lanes have become one gate, reservations have replaced the links between gateways, replicas judge a block while it is open, and the bulk load is cheaper. Each was measured on one machine or in the simulation. Only many machines can answer these:

1. Does the load keep its schedule at 100,000 taps a second?
2. Does the gate let in a load that fits, at these distances and on hosts that withhold their cores? If 100,000 does not fit, what is narrow, and does calm return?
3. What do a transaction and the block's way cost now?

The fleet is the same, `lab/fleet/stairs.toml`, so that the two tables compare.

## The run

The program was 5d698713 with 2df6fc11 and 564d73c0 merged in, so it lacked the later changes to the gate's floor and to hurried attempts. It ran once, on 121 shared virtual machines, and cost 92 core-hours.

**It is the first valid run at full size, and its audit was clean.** In each 10 s at most 0.14% of the taps were over 50 ms late, where the rule allows 0.5%. By the older rule of seconds it is invalid, with 70 late.
One tap of 12,461,919 went unpaid. 129 outcomes were late by the clock, and none once outages and overloads were excused. The audit took 126 s.

| Taps a second | The last run: cold p50 / p99, ms | Unpaid | Now | Servers' µs a transaction, then and now |
|---|---|---|---|---|
| The limit | 349 / 507 | | 349 / 507 | |
| 30,000 | 510 / 780 | None | **455 / 685** | 865; **666** |
| 50,000 | 545 / 880 | None | 470 / 700 | 656; 497 |
| 70,000 | 620 / 1,285 | None | 540 / **1,280** | 567; 425 |
| 100,000 | 2,230 / never | 3.6% | **560 / 830** | 985; **348** |
| Back at 30,000 | 765 / 2,850 | None | 470 / 675 | 872; 660 |

The waits are the real wallets'. Each row is `lab/fleet/table` from 20, 66, 110, 145 and 195 s to the step's end.

Two things flatter the comparison. The hosts were others. And the bulk's shared connections now lead to three gateways each, and not to all 54, which [by itself](bulk-on-a-fleet.md) makes the servers about a tenth cheaper.
Many changes came at once, so this run says nothing of each one's own gain. Their entries do.

## The answers

1. **Yes,** from 240 cores, of which 54 were busy with the generator and about 33 with their machines' network. The target of 130 cores was not tried.
2. **It let in all of 100,000 taps a second,** and refused under 10 payments a second there. So the run did not find the limit. The pool was 80% busy.
   At 70,000 it refused about 11,000 payments in 3 s, from 110 s. The log's commit had gone from 42 ms to 140 for one second, and the way from a batch to its receipt to 400. That one event is the step's p99, and it was over in 4 s.
3. **666 µs at 30,000 and 348 at 100,000,** against a target of 300. The servers took 33 cores and 56, so a further transaction costs 205 µs, and 23 cores are the price of running a fleet that is sized for the spike.
   The block's way took 130 / 223 ms at 30,000, within its target of 150 / 250. In the spike it took 195 / 384, against 180 / 350.

## At 30,000 taps a second

### The phases

In ms, from the servers' histograms, for payments and claims. The last column has the means of the median node, of the one at 90% and of the last.

| Phase | Limit | p50 / p99 | Nodes |
| --- | --- | --- | --- |
| From the call to its proof | 200 | 214 / 299 | 215; 222; 246 |
| Of that, the pool's queue | 0 | 1 / 19 | 1; 1; 2 |
| Waiting for a batch | 0 | 21 / 70 | 23; 24; 28 |
| From the batch to its receipt | 92 | 130 / 223 | 131; 151; 183 |
| Of that, the log's commit | 30 | 40 / 68 | 40; 40; 40 |
| Of that, judging and trees | 0 | 6 / 58 | 7; 15; 15 |
| Of that, from the close to its proof | 0 | 29 / 82 | 33; 39; 39 |
| All, at the gateway | 292 | 369 / 521 | 367; 394; 455 |

### What the machines did

In cores, as the median of each role, at 49,742 transactions a second. Time in the kernel is mostly sending. From the machine's cores on, figures are of the whole machine, and the disk's is a share of the time.

| Role | Nodes | Computing | In the kernel | Waiting for a core | Its machine's cores | Other programs | Withheld | Idle | Disk busy | µs a transaction |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | 5 | 1.29 | 0.60 | 1.47 | 7.91 | 1.30 | 1.56 | 3.08 | 0.12 | 184 |
| Dispatcher | 21 | 0.13 | 0.07 | 0.05 | 3.98 | 0.81 | 0.34 | 2.16 | 0.00 | 83 |
| Gateway | 54 | 0.24 | 0.11 | 0.06 | 3.98 | 0.72 | 0.28 | 2.59 | 0.00 | 399 |
| Prover | 21 | 0.31 | 0.08 | 0.20 | 3.98 | 0.81 | 0.34 | 2.16 | 0.00 | 169 |
| Load | 40 | 0.42 | 0.19 | 0.09 | 5.90 | 0.29 | 0.43 | 4.44 | 0.00 | 535 |
| **All servers** | 80 |  |  |  |  |  |  |  |  | 666 |

### Packets and bytes

TCP's packets include bare acknowledgements, and its bytes leave out headers.

| Link | Purpose | Packets a second | A transaction | MB/s |
| --- | --- | --- | --- | --- |
| Phone to gateway | Datagrams | 56,766 | 1.14 |  |
| Gateway to phone | Datagrams | 93,143 | 1.87 |  |
| Phone to gateway | Calls on sessions | 139,399 | 2.80 | 31.79 |
| Gateway to phone | Their answers | 118,042 | 2.37 | 169.29 |
| Gateway to replica | Batches, watches and reads | 65,581 | 1.32 | 97.22 |
| Prover to dispatcher | Proofs | 58,613 | 1.18 | 13.87 |
| Dispatcher to prover | Jobs | 57,955 | 1.17 | 91.91 |
| Gateway to dispatcher | Jobs | 53,723 | 1.08 | 62.70 |
| Dispatcher to gateway | Proofs, and news of the pool | 52,678 | 1.06 | 14.68 |
| Replica to gateway | Blocks, grants and answers | 51,881 | 1.04 | 171.31 |
| Replica to replica | The log, attestations and checkpoints | 9,899 | 0.20 | 5.88 |
| Replica to dispatcher | Headers | 1,353 | 0.03 | 0.47 |
| Dispatcher to replica |  | 1,338 | 0.03 | 0.02 |
| Dispatcher to dispatcher | News of the pool | 794 | 0.02 | 0.02 |
| Phone to dispatcher |  | 130 | 0.00 | 0.00 |
| Dispatcher to phone |  | 87 | 0.00 | 0.19 |
| Replica to any | Of those, outcomes |  |  | 1.56 |
| Replica to any | Of those, pages |  |  | 21.93 |
| Replica to any | Of those, reads |  |  | 132.90 |
| Replica to any | Of those, slices |  |  | 12.61 |

### Why the last were last

The tenth of the gateways that took longest from a call to its receipt.

| Gateway | Mean, ms | Why |
| --- | --- | --- |
| gateway-47 | 455 | A slower machine: its host withheld 61% of its cores |
| gateway-41 | 419 | A slower machine: its host withheld 51% of its cores |
| gateway-42 | 406 | A slower machine: its host withheld 30% of its cores |
| gateway-52 | 404 | A slower machine: its host withheld 18% of its cores |
| gateway-40 | 395 | Waiting for the block: 20 ms longer than the median |
| gateway-51 | 394 | Waiting for the block: 21 ms longer than the median |


## At 100,000

### The phases

In ms, from the servers' histograms, for payments and claims. The last column has the means of the median node, of the one at 90% and of the last.

| Phase | Limit | p50 / p99 | Nodes |
| --- | --- | --- | --- |
| From the call to its proof | 200 | 221 / 316 | 226; 231; 258 |
| Of that, the pool's queue | 0 | 1 / 26 | 1; 1; 1 |
| Waiting for a batch | 0 | 23 / 71 | 24; 26; 29 |
| From the batch to its receipt | 92 | 195 / 384 | 195; 229; 276 |
| Of that, the log's commit | 30 | 43 / 96 | 45; 45; 45 |
| Of that, judging and trees | 0 | 18 / 100 | 22; 29; 29 |
| Of that, from the close to its proof | 0 | 54 / 148 | 62; 66; 66 |
| All, at the gateway | 292 | 448 / 733 | 447; 493; 526 |

### What the machines did

In cores, as the median of each role, at 160,493 transactions a second. Time in the kernel is mostly sending. From the machine's cores on, figures are of the whole machine, and the disk's is a share of the time.

| Role | Nodes | Computing | In the kernel | Waiting for a core | Its machine's cores | Other programs | Withheld | Idle | Disk busy | µs a transaction |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | 5 | 2.56 | 0.87 | 5.41 | 7.94 | 1.82 | 0.29 | 2.45 | 0.23 | 108 |
| Dispatcher | 21 | 0.21 | 0.12 | 0.19 | 3.99 | 1.09 | 0.28 | 1.46 | 0.00 | 42 |
| Gateway | 54 | 0.40 | 0.18 | 0.16 | 3.98 | 1.07 | 0.28 | 2.03 | 0.00 | 198 |
| Prover | 21 | 0.71 | 0.15 | 0.86 | 3.99 | 1.09 | 0.28 | 1.46 | 0.00 | 112 |
| Load | 40 | 1.05 | 0.27 | 0.46 | 5.90 | 0.82 | 0.30 | 2.85 | 0.00 | 337 |
| **All servers** | 80 |  |  |  |  |  |  |  |  | 348 |

### Packets and bytes

TCP's packets include bare acknowledgements, and its bytes leave out headers.

| Link | Purpose | Packets a second | A transaction | MB/s |
| --- | --- | --- | --- | --- |
| Phone to gateway | Datagrams | 206,669 | 1.29 |  |
| Gateway to phone | Datagrams | 339,425 | 2.11 |  |
| Phone to gateway | Calls on sessions | 314,110 | 1.96 | 102.36 |
| Gateway to phone | Their answers | 254,070 | 1.58 | 567.05 |
| Prover to dispatcher | Proofs | 160,583 | 1.00 | 44.09 |
| Dispatcher to prover | Jobs | 140,713 | 0.88 | 308.01 |
| Gateway to dispatcher | Jobs | 87,924 | 0.55 | 209.45 |
| Dispatcher to gateway | Proofs, and news of the pool | 84,702 | 0.53 | 44.33 |
| Gateway to replica | Batches, watches and reads | 78,337 | 0.49 | 310.13 |
| Replica to gateway | Blocks, grants and answers | 60,227 | 0.38 | 601.67 |
| Replica to replica | The log, attestations and checkpoints | 11,974 | 0.07 | 13.89 |
| Replica to dispatcher | Headers | 1,335 | 0.01 | 0.47 |
| Dispatcher to replica |  | 1,326 | 0.01 | 0.02 |
| Dispatcher to dispatcher | News of the pool | 1,195 | 0.01 | 0.03 |
| Phone to dispatcher |  | 132 | 0.00 | 0.00 |
| Dispatcher to phone |  | 88 | 0.00 | 0.20 |
| Replica to any | Of those, outcomes |  |  | 2.45 |
| Replica to any | Of those, pages |  |  | 83.42 |
| Replica to any | Of those, reads |  |  | 470.78 |
| Replica to any | Of those, slices |  |  | 41.04 |

### Why the last were last

The tenth of the gateways that took longest from a call to its receipt.

| Gateway | Mean, ms | Why |
| --- | --- | --- |
| gateway-51 | 526 | Waiting for the block: 81 ms longer than the median |
| gateway-47 | 504 | A fault: it was not ready for 4 s |
| gateway-15 | 502 | A fault: it was not ready for 2 s |
| gateway-11 | 498 | Waiting for the block: 53 ms longer than the median |
| gateway-5 | 496 | A fault: it was not ready for 32 s |
| gateway-17 | 493 | Waiting for the block: 49 ms longer than the median |


## What stands in the way

| Cost | Measured | What might remove it |
|---|---|---|
| The fixed cost of a large fleet | 23 of 33 cores at 30,000. A gateway handles 920 transactions a second there, so most of its wake-ups and packets carry one | Fewer gateways. At 100,000 each used 0.6 of its 4 cores |
| Replicas wait for their cores | In the spike their threads waited 5.4 cores' worth, and ran 3.4 | Reads are 470 of their 600 MB/s, so mirrors may yet earn their place |
| One slow second closes the gate | The event at 110 s | |
| The busiest merchant | Its claims' p99 was 2.9 s, at 5,000 notes a second | [One account's limits](one-busy-account.md) |
| Reads' bytes | 3.5 KB a transaction from gateways to phones | Not looked at |

## Wrong guesses

- We expected this run to find the next limit, and planned to read how the gate behaves past it. It found none, so overload at full size is still unseen.
