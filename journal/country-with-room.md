# The country's evening, with more gateways and with the leader cut off

## The question, before any machine was borrowed

[The last run](country-with-a-window.md) was valid, but its 27 gateways ran out of cores in the spike, and its cut missed the leader. Since then a slice carries a busy merchant's notes, and the results say why each tap went unpaid.

1. With 36 gateways and nine mirrors, does the spike meet its p99 of 1 s, with no late outcome and at most 0.001% unpaid?
2. What does a phone wait when the region that goes has the leader?
3. Does the busiest merchant keep up?

## The run

Commit 0a0fd71d played it once, on 100 machines, for 117 core-hours. The servers had 322 cores. These hosts had AVX-512, and withheld up to half of a replica's or a gateway's cores for tens of seconds.
Zone a, which had the leader, was cut off from 95 to 155 s.

**The run is valid, and every one of its 16.7 million taps was paid.** At most 0.06% were late in any 10 s. **Its audit failed on one outcome,** which a respend at the start of the spike learnt 0.55 s after it was due. It found nothing else.

| Cold phones, ms | Target p99 | The last run | p50 / p99 |
|---|---|---|---|
| Calm, 20 to 90 s | 650 | 640 | 470 / **710** |
| The leader's region goes, 95 to 105 s | 1,500 | 1,305, with no leader in it | 560 / 1,225 |
| It is gone | 800 | 875 | 560 / **905** |
| It returns, 155 to 185 s | 1,000 | 765 | 575 / 845 |
| Calm again, 190 to 238 s | 650 | 610 | 470 / **710** |
| 100,000 a second, 245 to 280 s | 1,000 | 1,070 | 565 / 975 |
| The whole spike | 1,000 | 1,780 | 605 / **1,375** |
| The 45 s after the fall | 650 | 755 | 470 / **685** |

## The answers

1. **None went unpaid, but the p99 is missed.** The ledger committed 157,000 transactions a second beside 300,000 reads, and gateways refused at most 140 payments a second.
   The tail is the block's way: 221 / 803 ms over the spike, against 200 / 458 before 280 s. From then on the hosts of two replicas withheld up to 2.9 cores, claims were refused, and copies rose from 3,000 a second to 11,000.
   That order is measured, and the cause is our reading. The leader's own host was well, and the lead stayed.
2. **1,225 ms,** within its target. Receipts stopped for 0.7 s. The first successor's host was starved, and the lead moved on once, in calm. The returning replicas caught up in 32 s.
3. **Yes.** Its p99 in the spike was 1.2 s, from 64.

The hosts changed along with the fleet and the program, so this run gives no change's own gain.

## What stands in the way

| Cost | Measured |
|---|---|
| Hosts that withhold cores | The same calm had a p99 of 610 to 640 ms on the last run's quiet hosts, and 710 here. The block's way was 117 / 237 there, and 138 / 286 here |
| A far majority | While a region is gone it is 70 ms away, once for the log and once for the attestations. By [a model](ask-before-copying.md) that alone gives 828 ms |
| The fleet's CPU | 821 µs a transaction in calm and 532 in the spike, against 300. Mirrors and a fleet that is sized for the spike cost more than [the stairs'](stairs-with-a-gate.md) 666 and 348 |
| Listeners in the background | A p99 of 27 s as their region goes, since they ping rarely |

## In calm

### How long it took

From a cold phone's tap to its receipt, and from any tap until a payee that listens holds the note. The limit is the phone's round trip, 200 ms for a proof, 0 to 125 for the next block and 30 for a majority. The last column has the p99 on the median load machine, and on the worst.

| Phones | Taps a second | p50 / p99, ms | Never | Load machines |
| --- | --- | --- | --- | --- |
| The limit |  | 349 / 507 |  |  |
| Payers, real | 387 | 470 / 710 | 0.000% | 695; 845 |
| Payers, bulk | 23,384 | 470 / 695 | 0.000% | 690; 775 |
| Payees, the busiest server | 1,510 | 450 / 645 | 0.000% | 645; 645 |
| Payees, in the background | 3,012 | 480 / 690 | 0.000% | 675; 820 |
| Payees, in front | 60 | 475 / 680 | 0.000% | 685; 785 |

### The phases

In ms, from the servers' histograms, for payments and claims. The last column has the means of the median node, of the one at 90% and of the last.

| Phase | Limit | p50 / p99 | Nodes |
| --- | --- | --- | --- |
| From the call to its proof | 200 | 216 / 292 | 216; 223; 233 |
| Of that, the pool's queue | 0 | 1 / 19 | 1; 1; 1 |
| Waiting for a batch | 0 | 21 / 71 | 24; 25; 27 |
| From the batch to its receipt | 92 | 138 / 286 | 150; 158; 180 |
| Of that, the log's commit | 30 | 41 / 75 | 40; 41; 41 |
| Of that, judging and trees | 0 | 6 / 56 | 8; 17; 17 |
| Of that, from the close to its proof | 0 | 32 / 75 | 30; 39; 39 |
| All, at the gateway | 292 | 380 / 570 | 389; 400; 437 |

### What the machines did

In cores, as the median of each role, at 50,128 transactions a second. Time in the kernel is mostly sending. From the machine's cores on, figures are of the whole machine, and the disk's is a share of the time.

| Role | Nodes | Computing | In the kernel | Waiting for a core | Its machine's cores | Other programs | Withheld | Idle | Disk busy | µs a transaction |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | 5 | 1.26 | 0.49 | 0.86 | 7.98 | 0.88 | 1.63 | 3.87 | 0.13 | 179 |
| Mirror | 9 | 0.88 | 0.27 | 0.35 | 5.95 | 0.61 | 0.34 | 3.81 | 0.03 | 209 |
| Dispatcher | 21 | 0.12 | 0.06 | 0.03 | 3.98 | 0.75 | 0.25 | 2.37 | 0.00 | 77 |
| Gateway | 36 | 0.33 | 0.17 | 0.15 | 3.98 | 0.87 | 0.54 | 2.06 | 0.00 | 357 |
| Prover | 21 | 0.32 | 0.06 | 0.09 | 3.98 | 0.75 | 0.25 | 2.37 | 0.00 | 164 |
| Load | 28 | 0.70 | 0.25 | 0.14 | 7.70 | 0.13 | 0.79 | 5.74 | 0.00 | 554 |
| **All servers** | 71 |  |  |  |  |  |  |  |  | 821 |

### Packets and bytes

TCP's packets include bare acknowledgements, and its bytes leave out headers.

| Link | Purpose | Packets a second | A transaction | MB/s |
| --- | --- | --- | --- | --- |
| Phone to gateway | Datagrams | 61,695 | 1.23 |  |
| Gateway to phone | Datagrams | 102,293 | 2.04 |  |
| Phone to gateway | Calls on sessions | 139,067 | 2.77 | 32.29 |
| Gateway to phone | Their answers | 116,663 | 2.33 | 170.00 |
| Dispatcher to prover | Jobs | 51,117 | 1.02 | 93.87 |
| Prover to dispatcher | Proofs | 50,184 | 1.00 | 14.07 |
| Dispatcher to gateway | Proofs, and news of the pool | 43,411 | 0.87 | 14.64 |
| Gateway to dispatcher | Jobs | 43,127 | 0.86 | 64.10 |
| Gateway to mirror | Reads | 28,418 | 0.57 | 4.85 |
| Mirror to gateway | Answers | 21,625 | 0.43 | 157.66 |
| Gateway to replica | Batches, watches and reads | 20,108 | 0.40 | 92.59 |
| Replica to gateway | Blocks, grants and answers | 15,453 | 0.31 | 14.03 |
| Replica to replica | The log, attestations and checkpoints | 9,462 | 0.19 | 4.33 |
| Replica to mirror | Blocks | 5,165 | 0.10 | 164.31 |
| Mirror to replica |  | 2,904 | 0.06 | 0.05 |
| Replica to dispatcher | Headers | 1,347 | 0.03 | 0.47 |
| Dispatcher to replica |  | 1,331 | 0.03 | 0.02 |
| Scaler to dispatcher |  | 747 | 0.01 | 0.06 |
| Dispatcher to dispatcher | News of the pool | 619 | 0.01 | 0.01 |
| Dispatcher to scaler |  | 178 | 0.00 | 0.13 |
| Phone to dispatcher |  | 131 | 0.00 | 0.00 |
| Dispatcher to phone |  | 87 | 0.00 | 0.10 |
| Replica to any | Of those, mirrors |  |  | 163.51 |
| Replica to any | Of those, outcomes |  |  | 1.13 |
| Replica to any | Of those, pages |  |  | 0.16 |
| Replica to any | Of those, reads |  |  | 0.00 |
| Replica to any | Of those, slices |  |  | 12.16 |

### Why the last were last

The tenth of the gateways that took longest from a call to its receipt.

| Gateway | Mean, ms | Why |
| --- | --- | --- |
| gateway-20 | 437 | A fault: it was not ready for 8 s |
| gateway-19 | 409 | A slower machine: its host withheld 30% of its cores |
| gateway-12 | 406 | A slower machine: its host withheld 31% of its cores |
| gateway-23 | 400 | A slower machine: its host withheld 41% of its cores |

## In the spike

### How long it took

From a cold phone's tap to its receipt, and from any tap until a payee that listens holds the note. The limit is the phone's round trip, 200 ms for a proof, 0 to 125 for the next block and 30 for a majority. The last column has the p99 on the median load machine, and on the worst.

| Phones | Taps a second | p50 / p99, ms | Never | Load machines |
| --- | --- | --- | --- | --- |
| The limit |  | 349 / 507 |  |  |
| Payers, real | 1,302 | 605 / 1,375 | 0.000% | 1,285; 2,215 |
| Payers, bulk | 77,857 | 600 / 1,340 | 0.000% | 1,255; 2,245 |
| Payees, the busiest server | 5,042 | 595 / 1,230 | 0.000% | 1,230; 1,230 |
| Payees, in the background | 10,051 | 620 / 1,755 | 0.000% | 1,680; 2,930 |
| Payees, in front | 206 | 595 / 1,235 | 0.000% | 1,195; 2,120 |

### The phases

In ms, from the servers' histograms, for payments and claims. The last column has the means of the median node, of the one at 90% and of the last.

| Phase | Limit | p50 / p99 | Nodes |
| --- | --- | --- | --- |
| From the call to its proof | 200 | 227 / 455 | 239; 258; 278 |
| Of that, the pool's queue | 0 | 1 / 89 | 2; 8; 12 |
| Waiting for a batch | 0 | 27 / 120 | 34; 38; 43 |
| From the batch to its receipt | 92 | 221 / 803 | 256; 279; 301 |
| Of that, the log's commit | 30 | 43 / 100 | 46; 46; 46 |
| Of that, judging and trees | 0 | 22 / 160 | 33; 48; 48 |
| Of that, from the close to its proof | 0 | 63 / 445 | 77; 118; 118 |
| All, at the gateway | 292 | 485 / 1,350 | 528; 555; 584 |

### What the machines did

In cores, as the median of each role, at 157,517 transactions a second. Time in the kernel is mostly sending. From the machine's cores on, figures are of the whole machine, and the disk's is a share of the time.

| Role | Nodes | Computing | In the kernel | Waiting for a core | Its machine's cores | Other programs | Withheld | Idle | Disk busy | µs a transaction |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | 5 | 2.86 | 0.74 | 4.56 | 7.96 | 1.15 | 0.65 | 2.40 | 0.23 | 112 |
| Mirror | 9 | 2.38 | 0.52 | 2.76 | 5.94 | 0.78 | 0.21 | 1.97 | 0.14 | 163 |
| Dispatcher | 21 | 0.21 | 0.11 | 0.21 | 3.99 | 0.96 | 0.21 | 1.35 | 0.00 | 43 |
| Gateway | 36 | 0.62 | 0.28 | 0.76 | 3.98 | 1.29 | 0.31 | 1.38 | 0.00 | 214 |
| Prover | 21 | 0.87 | 0.15 | 0.93 | 3.99 | 0.96 | 0.21 | 1.35 | 0.00 | 137 |
| Load | 28 | 1.74 | 0.44 | 0.81 | 7.73 | 0.24 | 0.85 | 4.29 | 0.00 | 397 |
| **All servers** | 71 |  |  |  |  |  |  |  |  | 532 |

### Packets and bytes

TCP's packets include bare acknowledgements, and its bytes leave out headers.

| Link | Purpose | Packets a second | A transaction | MB/s |
| --- | --- | --- | --- | --- |
| Phone to gateway | Datagrams | 287,903 | 1.83 |  |
| Gateway to phone | Datagrams | 449,279 | 2.85 |  |
| Phone to gateway | Calls on sessions | 334,934 | 2.13 | 106.58 |
| Gateway to phone | Their answers | 257,619 | 1.64 | 585.22 |
| Prover to dispatcher | Proofs | 155,708 | 0.99 | 45.34 |
| Dispatcher to prover | Jobs | 132,355 | 0.84 | 333.42 |
| Dispatcher to gateway | Proofs, and news of the pool | 64,682 | 0.41 | 44.92 |
| Gateway to dispatcher | Jobs | 64,551 | 0.41 | 217.57 |
| Gateway to mirror | Reads | 30,377 | 0.19 | 16.69 |
| Gateway to replica | Batches, watches and reads | 26,348 | 0.17 | 298.42 |
| Mirror to gateway | Answers | 25,604 | 0.16 | 572.38 |
| Replica to gateway | Blocks, grants and answers | 20,359 | 0.13 | 69.96 |
| Replica to replica | The log, attestations and checkpoints | 12,659 | 0.08 | 17.76 |
| Replica to mirror | Blocks | 10,584 | 0.07 | 541.26 |
| Mirror to replica |  | 5,335 | 0.03 | 0.05 |
| Dispatcher to dispatcher | News of the pool | 2,253 | 0.01 | 0.05 |
| Replica to dispatcher | Headers | 1,332 | 0.01 | 0.47 |
| Dispatcher to replica |  | 1,323 | 0.01 | 0.02 |
| Phone to dispatcher |  | 131 | 0.00 | 0.00 |
| Scaler to dispatcher |  | 130 | 0.00 | 0.00 |
| Dispatcher to phone |  | 87 | 0.00 | 0.20 |
| Dispatcher to scaler |  | 87 | 0.00 | 0.20 |
| Replica to any | Of those, blocks |  |  | 0.00 |
| Replica to any | Of those, mirrors |  |  | 542.34 |
| Replica to any | Of those, outcomes |  |  | 5.29 |
| Replica to any | Of those, pages |  |  | 8.24 |
| Replica to any | Of those, reads |  |  | 12.31 |
| Replica to any | Of those, slices |  |  | 42.05 |

### Why the last were last

The tenth of the gateways that took longest from a call to its receipt.

| Gateway | Mean, ms | Why |
| --- | --- | --- |
| gateway-26 | 584 | A fault: it was not ready for 1 s |
| gateway-31 | 564 | Waiting for the pool: 22 ms longer than the median |
| gateway-2 | 558 | Waiting for the block: 45 ms longer than the median |
| gateway-34 | 555 | Waiting for the pool: 12 ms longer than the median |
