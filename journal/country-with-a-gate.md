# The country's evening, with one gate and with reservations

## The question, before any machine was borrowed

[The stairs](stairs-with-a-gate.md) carried 100,000 taps a second with no fault. The target also has the leader's region cut off and returned, which [collapsed](country-again.md) when it was last tried at this size, on 0.5.0.

1. What does a cold phone wait as the region goes, while it is gone, and as it returns?
2. Does the spike still fit afterwards, or has the cut left gateways on far replicas?
3. Do [feeds that stay](feeds-that-stay.md) remove the one stall of that run?

It is `lab/fleet/country.toml`, on the same fleet as the stairs. One machine has neither the distances at this rate nor 54 gateways that all lose their peers at once.

## The run

Commit 6d605a8a with f0dae144 merged in played it once, for 128 core-hours. Zone a, which had the leader, was cut off from 88.5 s to 148.6 s. Packets could have 60,000 bytes, and the pool was fixed, with no scaler.

**The loss of the region cost no payment. The spike did not hold: 19% of its taps went unpaid.** The run is invalid, since 0.8 to 1.0% of the taps were late in the spike. Until 240 s at most 0.03% were.
The audit failed on 90,857 late outcomes, and found nothing else. All 1,062 payments that were told "accepted" committed.

| Cold phones, ms | Target p99 | 0.5.0's p99 | p50 / p99 | Unpaid |
|---|---|---|---|---|
| Calm, 20 to 85 s | 650 | 690 to 850 | 485 / **715** | None |
| The region goes, first 10 s | 1,500 | 1,345 to 2,191 | **1,612** | None |
| It is gone | 800 | 1,053 to 1,265 | 610 / **975** | None |
| It returns | 1,000 | Collapsed | 620 / 880 | None |
| Calm again, 190 to 238 s | 650 | | 525 / **775** | None |
| 100,000 a second | 1,000 | Collapsed | 1,055 / **never** | **18.5%** |
| 45 s after the fall | 650 | | 510 / **725** | None |

Receipts stopped for 0.9 s at the cut. Listeners were far slower than payers: their p99 was 29 s in the first 10 s, and 3.7 s after that. The returning replicas took 30 s to catch up. Calm came back by itself, 42 s after the spike.

## While the region was gone

A majority was then 70 ms away, where it had been 30, and the way from a batch to its receipt went from 136 / 279 ms to 231 / 458. So about 80 ms of that is distance: once for the log and once for the attestations.
The leader was replica-2, whose host withheld 0.5 to 2.6 of its cores. No gateway took its blocks from it from 93 s on, and yet it kept the lead until 247 s.

## Why the spike failed here, and not on the stairs

| Second | Committed | Rejected by the ledger | Payments shed | Datagrams in | The leader's judging after a close, ms | Batch to receipt, ms | Busy slots, of 42,000 |
|---|---|---|---|---|---|---|---|
| 240 | 51,000 | 700 | 0 | 68,000 | 19 | 207 | 14,000 |
| 244 | 114,000 | 3,800 | 100 | 227,000 | 131 | 387 | 34,000 |
| 246 | 154,000 | 13,000 | 170 | 385,000 | 158 | 504 | 40,000 |
| 248 | 150,000 | 28,000 | 15,000 | 555,000 | 30 | 597 | 41,000 |
| 255 | 45,000 | 8,400 | 67,000 | 486,000 | 46 | 873 | 14,000 |
| 256 | 110,000 | 50,000 | 95,000 | 482,000 | 106 | 948 | 18,000 |
| 280 to 290 | 60,000 | 15,000 | 61,000 | 393,000 | | 560 | |

These are the servers' counts. The order of events is measured, and the causes are our reading of it.

1. **The ledger was slow first.** The leader needed more than a block's interval to judge one, on a host that withheld a third of its cores. At 247 s it handed over to replica-4, in the far region, whose host was little better. The lead moved three more times in the spike.
2. **Late receipts made copies.** Datagrams doubled before anything was shed, and what the ledger rejected rose from 2,000 a second on the stairs to 28,000. Those copies filled the pool, and gave the ledger more to judge. So this overload still feeds itself, before the gate has closed.
3. **The gates then closed too far, and together.** Commits swung between 45,000 and 150,000 from one second to the next. Over the spike they averaged 92,000, with half of the pool idle, where the stairs made 160,000. Payments got 81,000 a second.
4. **Claims waited,** as they should, but phones kept offering them: up to 150,000 a second were refused after the fall.

The stairs differed in three ways, which one run cannot tell apart: a leader in zone a with a quick majority, steps in place of one rise of 5 s, and an earlier program. That one lacked the gate's last tuning, feeds that stay, and the phone's last changes.
Feeds did not stay here either. The replicas' counts of streams changed by up to 13 in a second.

## In the spike

### The phases

In ms, from the servers' histograms, for payments and claims. The last column has the means of the median node, of the one at 90% and of the last.

| Phase | Limit | p50 / p99 | Nodes |
| --- | --- | --- | --- |
| From the call to its proof | 200 | 237 / 589 | 259; 288; 307 |
| Of that, the pool's queue | 0 | 1 / 181 | 6; 17; 126 |
| Waiting for a batch | 0 | 29 / 847 | 68; 83; 95 |
| From the batch to its receipt | 92 | 456 / 1,856 | 531; 571; 603 |
| Of that, the log's commit | 30 | 98 / 482 | 128; 147; 147 |
| Of that, judging and trees | 0 | 40 / 216 | 53; 87; 87 |
| Of that, from the close to its proof | 0 | 111 / 1,225 | 122; 290; 290 |
| All, at the gateway | 292 | 745 / 2,340 | 840; 886; 951 |

### What the machines did

In cores, as the median of each role, at 91,766 transactions a second. Time in the kernel is mostly sending. From the machine's cores on, figures are of the whole machine, and the disk's is a share of the time.

| Role | Nodes | Computing | In the kernel | Waiting for a core | Its machine's cores | Other programs | Withheld | Idle | Disk busy | µs a transaction |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | 5 | 3.05 | 0.92 | 6.00 | 7.95 | 1.47 | 0.74 | 1.81 | 0.16 | 209 |
| Dispatcher | 21 | 0.19 | 0.10 | 0.19 | 3.99 | 0.83 | 0.62 | 1.39 | 0.00 | 66 |
| Gateway | 54 | 0.56 | 0.27 | 0.66 | 3.98 | 1.17 | 0.41 | 1.46 | 0.00 | 482 |
| Prover | 21 | 0.65 | 0.13 | 0.77 | 3.99 | 0.83 | 0.62 | 1.39 | 0.00 | 179 |
| Load | 40 | 1.59 | 0.39 | 1.03 | 5.93 | 0.88 | 0.76 | 1.87 | 0.00 | 888 |
| **All servers** | 80 |  |  |  |  |  |  |  |  | 757 |

### Packets and bytes

TCP's packets include bare acknowledgements, and its bytes leave out headers.

| Link | Purpose | Packets a second | A transaction | MB/s |
| --- | --- | --- | --- | --- |
| Phone to gateway | Datagrams | 444,360 | 4.84 |  |
| Gateway to phone | Datagrams | 607,827 | 6.62 |  |
| Phone to gateway | Calls on sessions | 306,170 | 3.34 | 119.17 |
| Gateway to phone | Their answers | 233,498 | 2.54 | 565.59 |
| Prover to dispatcher | Proofs | 96,121 | 1.05 | 28.36 |
| Dispatcher to prover | Jobs | 90,176 | 0.98 | 168.94 |
| Gateway to replica | Batches, watches and reads | 65,107 | 0.71 | 252.81 |
| Gateway to dispatcher | Jobs | 50,787 | 0.55 | 114.76 |
| Dispatcher to gateway | Proofs, and news of the pool | 49,010 | 0.53 | 27.95 |
| Replica to gateway | Blocks, grants and answers | 48,866 | 0.53 | 714.04 |
| Replica to replica | The log, attestations and checkpoints | 6,737 | 0.07 | 22.17 |
| Dispatcher to dispatcher | News of the pool | 2,108 | 0.02 | 0.05 |
| Replica to dispatcher | Headers | 1,189 | 0.01 | 0.43 |
| Dispatcher to replica |  | 1,167 | 0.01 | 0.01 |
| Phone to dispatcher |  | 132 | 0.00 | 0.00 |
| Dispatcher to phone |  | 90 | 0.00 | 0.19 |
| Prover to gateway |  | 7 | 0.00 | 0.00 |
| Gateway to prover |  | 4 | 0.00 | 0.00 |
| Replica to any | Of those, blocks |  |  | 0.82 |
| Replica to any | Of those, outcomes |  |  | 8.31 |
| Replica to any | Of those, pages |  |  | 98.07 |
| Replica to any | Of those, reads |  |  | 557.66 |
| Replica to any | Of those, slices |  |  | 46.23 |

### Why the last were last

The tenth of the gateways that took longest from a call to its receipt.

| Gateway | Mean, ms | Why |
| --- | --- | --- |
| gateway-23 | 951 | A fault: it was not ready for 2 s |
| gateway-45 | 951 | A fault: it was not ready for 1 s |
| gateway-50 | 943 | A fault: it was not ready for 1 s |
| gateway-51 | 921 | A fault: it was not ready for 1 s |
| gateway-36 | 908 | A fault: it was not ready for 1 s |
| gateway-38 | 886 | A fault: it was not ready for 1 s |


## What stands in the way

| Cost | Measured | What to try |
|---|---|---|
| A slow leader keeps the lead in calm, and the lead then moves at the worst time | Four moves in the spike | Choose the leader by distance and by spare cores while it is calm |
| Copies of payments that are only late | 28,000 rejected a second | A gateway that has acknowledged a call says how late the ledger is, so that its phone sends no copy |
| 54 gates that each guess the ledger's rate | Commits of 45,000 to 150,000 | Let the leader's credit set the rate, since only it sees the whole |
| Replicas' cores go to reads | 560 MB/s of reads, and 6 cores' worth of waiting beside 4 of running | The same run with mirrors |
| Listeners of a lost region | A p99 of 29 s | Not traced. Background listeners ping rarely by design |

## Wrong guesses

- After the stairs we took the spike for met, and the region for the open question. It was the other way round.
- The simulation had shown that most rows with narrow gateways or links never become calm. We put that down to its guessed prices.
