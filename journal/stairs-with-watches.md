# The stairs at full size, with watches and a quiet fleet

## The question, before any machine was borrowed

Watches, the replicas' pacer, the quiet links to the pool and frugal phones have each been measured on one machine or in the simulation. Three things can be seen only on many:

1. Does a transaction now cost the full fleet about what it costs a small one? It was 1,282 µs against 194.
2. Do the replicas' links still fill at 70,000 and 100,000 taps a second, with no mirror to take reads off them? And does the pacer refuse reads on hosts that are merely noisy?
3. Can the bulk load offer 100,000 taps a second, on schedule, from 128 cores?

The smallest fleet that answers them is the one of [the last table](where-0.6.md) without its mirrors, since the first two are about that fleet's size: `lab/fleet/stairs.toml`.

## The run

Commit 669a0003 played it once, on 121 shared virtual machines: 5 replicas, 54 gateways and 21 dispatchers on 340 cores, and 40 load machines of 6 cores. It cost 94 core-hours.
The last table's machines were others, and its generator was later, so a difference of a tenth means nothing.

**The run is not valid, but its first 100 s kept the schedule.** In each of those 10 s, at most 0.42% of taps were over 50 ms late. At 70,000 it was 0.8 to 2%, and at 100,000 up to 89%.
The real wallets were on time throughout (0.2% at worst), and the waits below are theirs. The audit failed on 234,214 late outcomes, and found no other violation. It took 107 s for 12.5 million taps.

| Taps a second | 0.6.0: cold p50 / p99, ms | Unpaid | Now | Unpaid | Servers' µs a transaction |
|---|---|---|---|---|---|
| The limit | 357 / 518 | | 349 / 507 | | |
| 30,000 | 545 / 1,045 | None | **510 / 780** | None | **865**, from 1,282 |
| 50,000 | 695 / 1,625 | None | 545 / 880 | None | 656 |
| 70,000 | 995 / never | 2.9% | 620 / 1,285 | None | 567 |
| 100,000 | 10,225 / never | 49% | 2,230 / never | 3.6% of the real wallets', 7.0% of the bulk's | 985 |
| Back at 30,000, after 27 to 42 s | 845 / never | 50% | 765 / 2,850 | None | 872 |

The two limits differ because the first also counted the far region's way. Against 0.6.0 with its patch, the gain is small: that had 525 / 845, 595 / 1,025, 695 / 1,585 and 4.0% unpaid.

## The answers

1. **No.** A transaction costs 865 µs, where the target is 300. Of the 417 that went, 266 were the mirrors'. A gateway takes 0.50 of a core for its 920 transactions a second, and took 0.20 before the first tap, with its listeners connecting.
2. **The replicas' links no longer fill, and the pacer did no harm that we saw.** At 70,000, slices took 36 MB/s from all five replicas together, where the feed would have taken about 870. Reads took 392.
   Up to then only one replica refused any, and its host withheld half of its cores. So these five carry 260,000 reads a second with no mirror.
3. **No.** The bulk took 600 to 800 µs a transaction there, half of the 1,590 before, and its machines' tunnels took over half as much again. It kept its schedule up to 50,000 taps a second, on 240 cores of which about 90 were busy.

## At 30,000 taps a second

This is the output of `lab/fleet/table FOLDER 20 60 --majority-ms 30`, from its second part on. A gateway that "was not ready" had called itself slow, and sent its wallets to others.

### The phases

In ms, from the servers' histograms, for payments and claims. The last column has the means of the median node, of the one at 90% and of the last.

| Phase | Limit | p50 / p99 | Nodes |
| --- | --- | --- | --- |
| From the call to its proof | 200 | 219 / 349 | 225; 234; 249 |
| Of that, the pool's queue | 0 | 1 / 25 | 1; 1; 9 |
| Waiting for a batch | 0 | 25 / 73 | 27; 28; 30 |
| From the batch to its receipt | 92 | 159 / 307 | 165; 187; 202 |
| Of that, the log's commit | 30 | 41 / 74 | 42; 42; 42 |
| Of that, judging and trees | 0 | 31 / 152 | 33; 76; 76 |
| Of that, from the close to its proof | 0 | 53 / 232 | 54; 92; 92 |
| All, at the gateway | 292 | 412 / 650 | 416; 440; 473 |

### What the machines did

In cores, as the median of each role, at 49,795 transactions a second. Time in the kernel is mostly sending. From the machine's cores on, figures are of the whole machine, and the disk's is a share of the time.

| Role | Nodes | Computing | In the kernel | Waiting for a core | Its machine's cores | Other programs | Withheld | Idle | Disk busy | µs a transaction |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | 5 | 1.50 | 0.60 | 2.22 | 7.91 | 1.40 | 0.92 | 3.15 | 0.08 | 208 |
| Dispatcher | 21 | 0.14 | 0.08 | 0.07 | 3.99 | 0.80 | 0.52 | 1.95 | 0.00 | 93 |
| Gateway | 54 | 0.34 | 0.16 | 0.21 | 4.00 | 0.98 | 0.45 | 2.03 | 0.00 | 564 |
| Prover | 21 | 0.38 | 0.09 | 0.29 | 3.99 | 0.80 | 0.52 | 1.95 | 0.00 | 211 |
| Load | 40 | 0.67 | 0.25 | 0.41 | 5.97 | 0.50 | 0.57 | 3.22 | 0.00 | 800 |
| **All servers** | 80 |  |  |  |  |  |  |  |  | 865 |

### Packets and bytes

TCP's packets include bare acknowledgements, and its bytes leave out headers.

| Link | Purpose | Packets a second | A transaction | MB/s |
| --- | --- | --- | --- | --- |
| Phone to gateway | Datagrams | 63,569 | 1.28 |  |
| Gateway to phone | Datagrams | 104,608 | 2.10 |  |
| Phone to gateway | Calls on sessions | 284,551 | 5.71 | 33.34 |
| Gateway to phone | Their answers | 195,434 | 3.92 | 170.88 |
| Gateway to replica | Batches, watches and reads | 64,902 | 1.30 | 99.42 |
| Prover to dispatcher | Proofs | 59,615 | 1.20 | 14.21 |
| Dispatcher to prover | Jobs | 59,256 | 1.19 | 93.38 |
| Gateway to gateway | Standbys | 58,497 | 1.17 | 1.81 |
| Gateway to dispatcher | Jobs | 52,334 | 1.05 | 63.81 |
| Dispatcher to gateway | Proofs, and news of the pool | 50,217 | 1.01 | 14.97 |
| Replica to gateway | Blocks, grants and answers | 48,857 | 0.98 | 173.17 |
| Replica to replica | The log, attestations and checkpoints | 5,538 | 0.11 | 0.90 |
| Dispatcher to dispatcher | News of the pool | 1,538 | 0.03 | 0.03 |
| Replica to dispatcher | Headers | 1,333 | 0.03 | 0.47 |
| Dispatcher to replica |  | 1,320 | 0.03 | 0.02 |
| Phone to dispatcher |  | 134 | 0.00 | 0.00 |
| Dispatcher to phone |  | 89 | 0.00 | 0.19 |
| Replica to any | Of those, outcomes |  |  | 1.65 |
| Replica to any | Of those, pages |  |  | 22.83 |
| Replica to any | Of those, reads |  |  | 131.94 |
| Replica to any | Of those, slices |  |  | 14.05 |

### Why the last were last

The tenth of the gateways that took longest from a call to its receipt.

| Gateway | Mean, ms | Why |
| --- | --- | --- |
| gateway-18 | - | A fault: it was not ready for 41 s |
| gateway-45 | 473 | A fault: it was not ready for 25 s |
| gateway-40 | 461 | A slower machine: its host withheld 28% of its cores |
| gateway-24 | 456 | A slower machine: its host withheld 33% of its cores |
| gateway-19 | 449 | A slower machine: its host withheld 25% of its cores |
| gateway-23 | 441 | A slower machine: its host withheld 26% of its cores |

## At 70,000

### The phases

In ms, from the servers' histograms, for payments and claims. The last column has the means of the median node, of the one at 90% and of the last.

| Phase | Limit | p50 / p99 | Nodes |
| --- | --- | --- | --- |
| From the call to its proof | 200 | 224 / 458 | 237; 263; 556 |
| Of that, the pool's queue | 0 | 1 / 30 | 1; 1; 2 |
| Waiting for a batch | 0 | 29 / 98 | 31; 44; 149 |
| From the batch to its receipt | 92 | 226 / 490 | 235; 271; 295 |
| Of that, the log's commit | 30 | 45 / 110 | 49; 49; 49 |
| Of that, judging and trees | 0 | 64 / 168 | 74; 98; 98 |
| Of that, from the close to its proof | 0 | 90 / 376 | 89; 146; 146 |
| All, at the gateway | 292 | 486 / 971 | 503; 557; 734 |

### What the machines did

In cores, as the median of each role, at 112,996 transactions a second. Time in the kernel is mostly sending. From the machine's cores on, figures are of the whole machine, and the disk's is a share of the time.

| Role | Nodes | Computing | In the kernel | Waiting for a core | Its machine's cores | Other programs | Withheld | Idle | Disk busy | µs a transaction |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | 5 | 2.47 | 0.75 | 3.75 | 7.94 | 1.63 | 0.24 | 1.97 | 0.09 | 135 |
| Dispatcher | 21 | 0.23 | 0.11 | 0.19 | 3.99 | 1.06 | 0.28 | 1.45 | 0.00 | 57 |
| Gateway | 54 | 0.54 | 0.25 | 0.68 | 3.99 | 1.27 | 0.40 | 1.49 | 0.00 | 375 |
| Prover | 21 | 0.73 | 0.14 | 0.80 | 3.99 | 1.06 | 0.28 | 1.45 | 0.00 | 166 |
| Load | 40 | 1.20 | 0.37 | 1.43 | 5.97 | 1.26 | 0.45 | 1.73 | 0.00 | 604 |
| **All servers** | 80 |  |  |  |  |  |  |  |  | 567 |

## What gave way at 100,000

These are the servers' own counts, in all, for some of the seconds.

| Second | Taps | Committed | Gateways that shed | Calls shed | Datagrams in | Watches | Slices, MB/s | Cutting a block, ms |
|---|---|---|---|---|---|---|---|---|
| 128 | 70,000 | 114,000 | 0 | 0 | 176,000 | 1.8 million | 34 | 3 |
| 146 | 100,000 | 119,000 | 27 | 68,000 | 464,000 | 3.5 million | 73 | 11 |
| 154 | 100,000 | 90,000 | 51 | 192,000 | 527,000 | 4.6 million | 82 | 18 |
| 160 | 100,000 | 131,000 | 43 | 242,000 | 987,000 | 11.8 million | 257 | 189 |
| 182 | 100,000 | 87,000 | 25 | 261,000 | 1.1 million | 30.5 million | 260 | 224 |
| 212 | 30,000 | 97,000 | 4 | 24,000 | 497,000 | 16.4 million | | |

1. **First the gateways shed, while the pool and most cores had room.** From 142 s more and more of them did, up to 51, and commits stayed near 120,000 a second. The way from a batch to its receipt had grown from 210 ms to about 420.
   Judging took 43 to 99 ms of each 125 at 70,000 already, on replicas whose threads waited for a core as long as they ran. We take the gateways' window of admission to have answered that delay, but did not trace it.
2. **Then shedding made work.** Phones sent 2.6 times the datagrams for 1.4 times the taps, and then 6 times. Connections went from 132,000 to 450,000.
3. **Watches have a loop of their own, which no simulation had shown.** They grew seventeenfold, and cutting a block took longer than the block's interval. The lead moved at about 155 s, just as that began.
   Three things multiply them: a shed payer's account is watched for 30 s, at every gateway that its phone tries; every gateway watches each account that any other has announced as accepted; and a gateway that leaves a late replica names all of its watches again.
   The counters cannot tell the three apart. Only 11,448 payments were told "accepted", but holds are announced before that.
4. **It came back by itself,** slowly, where 0.6.0 did not. Every tap from 215 s on was paid, with a p99 of 2.9 s.

## What stands in the way

| Cost | Measured | The change that should remove it |
|---|---|---|
| Shedding feeds itself | Steps 2 and 3 above | One gate at the door, which refuses before it starts a watch. Its test must count watches and the time to cut |
| Gateways talk to each other | 58,000 packets a second at any load, and the holds' watches | Reservations in the ledger |
| The block's way | 159 / 307 ms at 30,000, where 92 is the limit. Batches now wait 25 ms more before it, so the two together gained only 17 | Judging batches as they commit, and overlapping blocks |
| Sessions | 480,000 of the fleet's 1.1 million packets a second at 30,000. 107,000 were there before the first tap, with 100,000 listeners | Not looked at yet. It is the largest item, and partly the generator's way of spreading warm phones' calls thinly over every gateway |
| Copies | 4% of what reached the log at 30,000 was rejected, and 7% at 70,000. The workload duplicates 1%. Over the run, 11.7% of the proofs were wasted | Probably frugal phones, which copy a call after a silence of 30 to 70 ms. Hosts here stall for that long. Not confirmed |

## One machine, beside 0.6.0

`tally bench workloads/cold-evening.toml --until 30 --set give_up_s=6`, three runs of each in turn on 32 quiet threads, at 16,500 transactions a second. Every audit was clean.

| | f7f2eda3 | 6f2354f6 |
|---|---|---|
| Cold p50, ms | 371; 366; 364 | 369; 382; 369 |
| Cold p99, ms | 530; 526; 522 | 528; 557; 527 |
| Servers' µs a transaction | 348; 347; 321 | 326; 323; 315 |

The second run of the new program was invalid, and its host withheld the most. So a small network is as quick as it was, within about 5 ms, and a little cheaper.

## Wrong guesses

- We feared most that the pacer would throttle reads on noisy hosts. A model had shown that it would, it was mended before this run, and here it held.
- We expected the replicas' links to be next without mirrors. They were not.
- The rig's bytes for each machine were wrong where a large download had made one interface the busiest for good. It now compares rates. The tables here use each connection's own counts, and are not affected.
