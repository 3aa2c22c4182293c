# The country's evening, with a window of jobs, mirrors and the scaler

## The question, before any machine was borrowed

[The last run](country-with-a-gate.md) lost 18.5% of its spike: a slow leader made phones copy, and the gates then closed too far.
Since then [phones ask before they copy](ask-before-copying.md), the gate bounds jobs by a window, [reads give way](reads-give-way.md) on replicas, and [the lead moves in calm](where-the-lead-sits.md). Each was seen only in the simulation or on one machine.

1. Does the spike hold now, after a region has gone and returned, on hosts that withhold their cores?
2. Do the scaler's 8,000 further provers arrive in time, and harm nothing as they join?
3. Who are the slow listeners, and how much of the tail is the load machines' own?

It is `lab/fleet/country.toml`, which now has [mirrors](mirrors-race.md) and half of the gateways.

## The run

Commit a68e62fb played it once, on 88 machines, for 105 core-hours. The servers had 268 cores, where 0.6.0's fleet had 394. These hosts withheld little, but they had no AVX-512, and in the spike a transaction took the gateways half as much CPU again as on the last fleet.

**It is the first valid run of the whole evening:** at most 0.02% of the taps were late in any 10 s. **Its audit failed** on 177 late outcomes, and found nothing else.

| Cold phones, ms | Target p99 | The last run | p50 / p99 |
|---|---|---|---|
| Calm, 20 to 85 s | 650 | 715 | 440 / 640 |
| A region goes, from 89 to 99 s | 1,500 | 1,612 | 550 / 1,305, **but it no longer had the leader** |
| It is gone | 800 | 975 | 545 / **875** |
| It returns | 1,000 | 880 | 520 / 765 |
| Calm again, 190 to 238 s | 650 | 775 | 435 / 610 |
| 100,000 a second, its first half | 1,000 | Never | 630 / **1,070** |
| The whole spike | 1,000 | Never, with 18.5% unpaid | 680 / **1,780**, with 0.002% unpaid |
| The 45 s after the fall | 650 | | 465 / **755** |

Of all 16.7 million taps, **0.066% have no receipt**, against a target of 0.001%. Only 94 of those 11,110 are ordinary or cold taps. The rest were to spend a note that had just come, and we infer that refused reads kept their wallets from finding it in time (country-3).

**The cut missed the leader.** Its host withheld 2 to 3 cores from 60 s on, and the new rule moved the lead to zone b in the seconds before zone a was cut off. That is what the rule is for, but it made the fault an easier one.
The lead then stayed through the cut, the return and the spike. The returning replicas caught up in 20 s.

## The answers

1. **The ledger held, and the gateways' cores gave way.** The block's way was 117 / 237 ms in calm and 202 / 410 in the spike's first half. From 280 s the gateways' machines had 0.4 of 4 cores idle, and their virtual network took 1.5.
   They then refused up to 230,000 reads and 20,000 claims a second, and 2,000 to 4,000 payments, which nearly all got in at their next try. So **payments got all but 0.005% of an overload**, and the p99 was under 1 s again as soon as the load had fallen.
   The overload still made work for itself: datagrams rose from 330,000 a second to 580,000, and copies that the ledger rejected from 8,000 to 25,000. What tipped it at 280 s is not traced.
2. **Yes.** The pool grew from 21,600 slots to 42,100 between 120 and 190 s, partly while the region was gone, and no wait shows it. It was up to 97% busy in the spike, where the queue's p99 reached 200 ms.
3. **The slow listeners at the cut are those in the background,** with a p99 of 27 s, against 1.3 s for those in front. The load machines added little: for payers, the worst one's p99 was within a fifth of the median one's.
   **The busiest merchant fell 64 s behind** in the spike, from before anything was refused (country-2).

The servers took **741 µs** a transaction in calm and 544 in the spike's first half, against a target of 300. Mirrors are about a fifth of that.

## In calm

### How long it took

From a cold phone's tap to its receipt, and from any tap until a payee that listens holds the note. The limit is the phone's round trip, 200 ms for a proof, 0 to 125 for the next block and 30 for a majority. The last column has the p99 on the median load machine, and on the worst.

| Phones | Taps a second | p50 / p99, ms | Never | Load machines |
| --- | --- | --- | --- | --- |
| The limit |  | 349 / 507 |  |  |
| Payers, real | 388 | 440 / 640 | 0.000% | 645; 695 |
| Payers, bulk | 23,385 | 440 / 635 | 0.000% | 635; 640 |
| Payees, the busiest server | 1,510 | 430 / 575 | 0.000% | 575; 575 |
| Payees, in the background | 3,011 | 455 / 610 | 0.000% | 615; 630 |
| Payees, in front | 59 | 445 / 605 | 0.000% | 600; 735 |

### The phases

In ms, from the servers' histograms, for payments and claims. The last column has the means of the median node, of the one at 90% and of the last.

| Phase | Limit | p50 / p99 | Nodes |
| --- | --- | --- | --- |
| From the call to its proof | 200 | 216 / 284 | 213; 219; 238 |
| Of that, the pool's queue | 0 | 1 / 18 | 1; 1; 1 |
| Waiting for a batch | 0 | 24 / 72 | 25; 27; 31 |
| From the batch to its receipt | 92 | 117 / 237 | 122; 142; 149 |
| Of that, the log's commit | 30 | 41 / 73 | 38; 38; 38 |
| Of that, judging and trees | 0 | 4 / 23 | 5; 8; 8 |
| Of that, from the close to its proof | 0 | 31 / 50 | 29; 35; 35 |
| All, at the gateway | 292 | 365 / 498 | 368; 378; 417 |

### What the machines did

In cores, as the median of each role, at 50,049 transactions a second. Time in the kernel is mostly sending. From the machine's cores on, figures are of the whole machine, and the disk's is a share of the time.

| Role | Nodes | Computing | In the kernel | Waiting for a core | Its machine's cores | Other programs | Withheld | Idle | Disk busy | µs a transaction |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | 5 | 1.29 | 0.50 | 0.39 | 7.99 | 0.99 | 0.09 | 4.95 | 0.07 | 179 |
| Mirror | 6 | 0.92 | 0.26 | 0.31 | 5.89 | 0.61 | 0.05 | 3.61 | 0.02 | 152 |
| Dispatcher | 21 | 0.12 | 0.06 | 0.04 | 3.98 | 0.88 | 0.05 | 2.36 | 0.00 | 77 |
| Gateway | 27 | 0.43 | 0.17 | 0.15 | 3.98 | 1.18 | 0.05 | 2.11 | 0.00 | 333 |
| Prover | 21 | 0.39 | 0.06 | 0.10 | 3.98 | 0.88 | 0.05 | 2.36 | 0.00 | 187 |
| Load | 28 | 0.75 | 0.27 | 0.10 | 7.65 | 0.25 | 0.16 | 5.84 | 0.00 | 571 |
| **All servers** | 59 |  |  |  |  |  |  |  |  | 741 |

### Packets and bytes

TCP's packets include bare acknowledgements, and its bytes leave out headers.

| Link | Purpose | Packets a second | A transaction | MB/s |
| --- | --- | --- | --- | --- |
| Phone to gateway | Datagrams | 57,063 | 1.14 |  |
| Gateway to phone | Datagrams | 95,209 | 1.90 |  |
| Phone to gateway | Calls on sessions | 140,139 | 2.80 | 32.15 |
| Gateway to phone | Their answers | 117,953 | 2.36 | 169.71 |
| Dispatcher to prover | Jobs | 47,945 | 0.96 | 92.22 |
| Prover to dispatcher | Proofs | 47,714 | 0.95 | 13.77 |
| Dispatcher to gateway | Proofs, and news of the pool | 38,543 | 0.77 | 14.22 |
| Gateway to dispatcher | Jobs | 37,895 | 0.76 | 62.82 |
| Gateway to mirror | Reads | 23,014 | 0.46 | 4.73 |
| Mirror to gateway | Answers | 17,376 | 0.35 | 156.28 |
| Gateway to replica | Batches, watches and reads | 15,446 | 0.31 | 89.92 |
| Replica to gateway | Blocks, grants and answers | 11,920 | 0.24 | 12.41 |
| Replica to replica | The log, attestations and checkpoints | 9,669 | 0.19 | 4.40 |
| Replica to mirror | Blocks | 3,980 | 0.08 | 106.04 |
| Mirror to replica |  | 2,155 | 0.04 | 0.03 |
| Replica to dispatcher | Headers | 1,362 | 0.03 | 0.47 |
| Dispatcher to replica |  | 1,341 | 0.03 | 0.02 |
| Scaler to dispatcher |  | 746 | 0.01 | 0.06 |
| Dispatcher to dispatcher | News of the pool | 268 | 0.01 | 0.00 |
| Dispatcher to scaler |  | 187 | 0.00 | 0.13 |
| Phone to dispatcher |  | 130 | 0.00 | 0.00 |
| Dispatcher to phone |  | 86 | 0.00 | 0.10 |
| Replica to any | Of those, mirrors |  |  | 105.48 |
| Replica to any | Of those, outcomes |  |  | 0.88 |
| Replica to any | Of those, reads |  |  | 0.00 |
| Replica to any | Of those, slices |  |  | 11.07 |

### Why the last were last

The tenth of the gateways that took longest from a call to its receipt.

| Gateway | Mean, ms | Why |
| --- | --- | --- |
| gateway-9 | 417 | A slower machine: its host withheld 37% of its cores |
| gateway-22 | 384 | Waiting for the block: 25 ms longer than the median |
| gateway-26 | 378 | Waiting for the block: 20 ms longer than the median |

## In the spike's last 25 s

### How long it took

From a cold phone's tap to its receipt, and from any tap until a payee that listens holds the note. The limit is the phone's round trip, 200 ms for a proof, 0 to 125 for the next block and 30 for a majority. The last column has the p99 on the median load machine, and on the worst.

| Phones | Taps a second | p50 / p99, ms | Never | Load machines |
| --- | --- | --- | --- | --- |
| The limit |  | 349 / 507 |  |  |
| Payers, real | 1,298 | 780 / 2,280 | 0.003% | 2,275; 2,565 |
| Payers, bulk | 77,794 | 775 / 2,275 | 0.005% | 2,275; 2,335 |
| Payees, the busiest server | 5,006 | 48,980 / 59,820 | 0.000% | 59,820; 59,820 |
| Payees, in the background | 10,024 | 870 / 30,585 | 0.000% | 30,695; 32,190 |
| Payees, in front | 205 | 790 / 19,525 | 0.000% | 19,105; 29,820 |

### The phases

In ms, from the servers' histograms, for payments and claims. The last column has the means of the median node, of the one at 90% and of the last.

| Phase | Limit | p50 / p99 | Nodes |
| --- | --- | --- | --- |
| From the call to its proof | 200 | 267 / 596 | 286; 297; 335 |
| Of that, the pool's queue | 0 | 1 / 200 | 14; 16; 20 |
| Waiting for a batch | 0 | 57 / 251 | 64; 78; 117 |
| From the batch to its receipt | 92 | 206 / 613 | 203; 285; 299 |
| Of that, the log's commit | 30 | 42 / 114 | 43; 43; 43 |
| Of that, judging and trees | 0 | 9 / 53 | 10; 15; 15 |
| Of that, from the close to its proof | 0 | 31 / 78 | 31; 40; 40 |
| All, at the gateway | 292 | 527 / 1,245 | 522; 641; 667 |

### What the machines did

In cores, as the median of each role, at 126,485 transactions a second. Time in the kernel is mostly sending. From the machine's cores on, figures are of the whole machine, and the disk's is a share of the time.

| Role | Nodes | Computing | In the kernel | Waiting for a core | Its machine's cores | Other programs | Withheld | Idle | Disk busy | µs a transaction |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | 5 | 2.43 | 0.59 | 1.30 | 7.97 | 1.28 | 0.03 | 3.58 | 0.23 | 122 |
| Mirror | 6 | 2.17 | 0.43 | 1.56 | 5.95 | 0.73 | 0.02 | 1.43 | 0.28 | 144 |
| Dispatcher | 21 | 0.19 | 0.10 | 0.19 | 3.99 | 1.11 | 0.03 | 1.37 | 0.00 | 48 |
| Gateway | 27 | 1.12 | 0.46 | 3.45 | 4.00 | 1.52 | 0.53 | 0.39 | 0.00 | 337 |
| Prover | 21 | 1.01 | 0.15 | 0.86 | 3.99 | 1.11 | 0.03 | 1.37 | 0.00 | 192 |
| Load | 28 | 2.64 | 0.66 | 0.63 | 7.97 | 1.54 | 0.07 | 2.68 | 0.00 | 735 |
| **All servers** | 59 |  |  |  |  |  |  |  |  | 651 |

### Packets and bytes

TCP's packets include bare acknowledgements, and its bytes leave out headers.

| Link | Purpose | Packets a second | A transaction | MB/s |
| --- | --- | --- | --- | --- |
| Phone to gateway | Datagrams | 580,787 | 4.59 |  |
| Gateway to phone | Datagrams | 764,279 | 6.04 |  |
| Phone to gateway | Calls on sessions | 443,434 | 3.51 | 92.92 |
| Gateway to phone | Their answers | 299,553 | 2.37 | 390.98 |
| Prover to dispatcher | Proofs | 137,043 | 1.08 | 45.21 |
| Dispatcher to prover | Jobs | 120,990 | 0.96 | 261.91 |
| Dispatcher to gateway | Proofs, and news of the pool | 38,737 | 0.31 | 44.27 |
| Gateway to dispatcher | Jobs | 31,885 | 0.25 | 175.01 |
| Gateway to replica | Batches, watches and reads | 16,960 | 0.13 | 296.08 |
| Mirror to gateway | Answers | 13,418 | 0.11 | 368.42 |
| Replica to gateway | Blocks, grants and answers | 12,959 | 0.10 | 59.93 |
| Replica to replica | The log, attestations and checkpoints | 11,686 | 0.09 | 1.93 |
| Replica to mirror | Blocks | 9,646 | 0.08 | 351.87 |
| Gateway to mirror | Reads | 7,982 | 0.06 | 10.05 |
| Mirror to replica |  | 4,085 | 0.03 | 0.04 |
| Replica to dispatcher | Headers | 1,340 | 0.01 | 0.47 |
| Dispatcher to replica |  | 1,326 | 0.01 | 0.02 |
| Dispatcher to dispatcher | News of the pool | 155 | 0.00 | 0.00 |
| Scaler to dispatcher |  | 130 | 0.00 | 0.00 |
| Phone to dispatcher |  | 128 | 0.00 | 0.00 |
| Dispatcher to scaler |  | 86 | 0.00 | 0.20 |
| Dispatcher to phone |  | 85 | 0.00 | 0.20 |
| Replica to any | Of those, blocks |  |  | 0.00 |
| Replica to any | Of those, mirrors |  |  | 348.18 |
| Replica to any | Of those, outcomes |  |  | 8.89 |
| Replica to any | Of those, pages |  |  | 1.37 |
| Replica to any | Of those, reads |  |  | 1.42 |
| Replica to any | Of those, slices |  |  | 45.74 |

### Why the last were last

The tenth of the gateways that took longest from a call to its receipt.

| Gateway | Mean, ms | Why |
| --- | --- | --- |
| gateway-25 | 667 | Waiting for the block: 96 ms longer than the median |
| gateway-24 | 658 | Waiting for the block: 87 ms longer than the median |
| gateway-26 | 641 | Waiting for the block: 82 ms longer than the median |
