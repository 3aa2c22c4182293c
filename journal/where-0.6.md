# Where the time goes in 0.6.0, at full size

This is the table from which the work on 0.7.0 starts. **We did not run it again.** Its figures were taken when that work was planned, and are of the very commit that it starts from,
f7f2eda3. Another run of the same program would have cost about 150 core-hours and said nothing new.

That release played [workloads/stairs.toml](../workloads/stairs.toml) once on 144 shared virtual machines, with no fault. The fleet was `lab/fleet/country.toml` without its idle accounts and its checker:
5 replicas, 9 mirrors, 54 gateways and 21 dispatchers with timer provers, on 394 cores in three regions, and 54 load machines. It has 30 million wallets, and four phones in five are cold.
A second run had [one patch](stay-with-mirrors.patch), by which a gateway never leaves a mirror that answers.

**Neither run is valid.** The generator was over 100 ms late on some machine in nearly every second, and in the highest step it ran out of cores. So the waits are too long by an unknown part, and the shares unpaid overstate the harm.
Both audits failed on late outcomes, 2.2 million and 276,000, and found no other violation.

## How long it took

The limit is **357 ms at the median and 518 at the p99**. That counts a phone's round trip of [50, 200] ms, a proof of 200, a wait of 0 to 125 for the block, and 30 ms for a majority, or 55 from the far region.
A small, lightly loaded network in three regions takes 395 and 553.

| Taps a second | Cold p50 / p99, ms | Unpaid | With the patch | Unpaid |
|---|---|---|---|---|
| 30,000 | 545 / 1,045 | None | 525 / 845 | None |
| 50,000 | 695 / 1,625 | None | 595 / 1,025 | None |
| 70,000 | 995 / never | 2.9% | 695 / 1,585 | None |
| 100,000 | 10,225 / never | 49% | 1,125 / never | 4.0% |
| Back at 30,000, after 27 to 42 s | 845 / never | 50% | 565 / never | 8.0% |

In the last row the gateways answered in 430 to 490 ms, while the generator sent fewer calls than its wallets asked for. So that row may be the generator's or the client's, and it is not traced.

## The phases

In ms, from the servers' histograms, for payments and claims. "Machines" are the means of the median machine, of the one at 90%, and of the last.

| Phase | Limit | 30,000: p50 / p99 | Machines | 70,000: p50 / p99 | Machines |
|---|---|---|---|---|---|
| From the call to its proof | 200 | 231 / 399 | 234; 264; 351 | 255 / 683 | 269; 345; 627 |
| Waiting for a batch | 0 | 4 / 49 | 9; 14; 16 | 7 / 91 | 13; 20; 29 |
| From the batch to its receipt | 100 | **197 / 502** | 206; 278; 412 | **372 / 2,974** | 417; 1,599; 3,208 |
| Of that, the log's commit | 30 | 38 / 100 | | 66 / 136 | |
| Of that, judging and trees | | 29 / 90 | 25; 41; 41 | 48 / 154 | 49; 80; 80 |
| All, at the gateway | 300 | 444 / 840 | 437; 539; 775 | 656 / 3,536 | 670; 1,966; 3,767 |

## What the machines did

The median machine of each role at 30,000 taps a second, which is 51,300 transactions. Shares are of its cores. "Sending" is the virtual network's two processes, which take the machine's own cores.

| Role | Computing | Sending | Withheld by the host | Idle | Disk busy | µs a transaction, all machines | The same on one machine |
|---|---|---|---|---|---|---|---|
| Replica | 26% | 15% | 7% | 45% | 8% | 206 | 81 |
| Mirror | 25% | 10% | 17% | 39% | 3% | 266 | None |
| Gateway | 16% | 28% | 10% | 39% | 0 | 675 | 78 |
| Dispatcher, with its timer provers | 20% | 24% | 13% | 40% | 0 | 135 without the provers | 35 |
| **All servers** | | | | | | **1,282** | **194** |

The last column is the evening peak, with three replicas, two gateways and warm phones. The generator took 1,590 µs a transaction.
A gateway passed about 24,000 packets a second, by its busiest interface, for its 950 transactions. Only 7,300 of them were phones' datagrams. Payments mostly waited for the block and for its way back, and no server was out of cores.

## Why the last were last

- At 30,000, the eight slowest gateways were on hosts that withheld 1 to 2 of their 4 cores. The far region's gateways took 90 ms longer than the leader's.
- At 70,000 they waited for the feed. Mirrors on starved hosts fell behind, their gateways turned to the replicas, and one replica sent 440 MB/s, which is about all that its link carries. The lead moved at 125 s.
- With the patch it carried 70,000, and peaked at 170,000 transactions a second. Mirrors then took 80 ms for a block of 125 and fell up to 97 blocks behind, and a replica again sent over 400 MB/s.
  The gateways' tunnels were at 0.82 of their one thread, and phones' datagrams and handshakes multiplied.

**So mending the flight is not enough.** Every gateway takes everything and talks to everybody, and that is what fills the links.
The ledger is not the limit yet: at 153,000 transactions a second it took 61 ms for a block, with a third of its cores idle.

## One machine, beside the first working version

Three runs each, in turn, on 32 quiet threads. Each program ran its own generator, and every audit was clean.

| | 025f967 | f7f2eda3 |
|---|---|---|
| The evening peak for 40 s: p50; p99, ms | 482 to 483; 805 to 809 | 352 to 355; 511 to 514 |
| `bench-ledger --accounts 3000000 --seconds 20`: transactions a second | 325,000 to 385,000 | **188,000 to 207,000** |
| Its p99; its longest wait, s | 0.9 to 1.4; 1.1 to 1.7 | **3.4 to 5.5; 11 to 18** |

With `--gateways 4 --wait-ms 400`, one run of f7f2eda3 made 304,000, and one with no store made 308,000. Both had a longest wait of about 19 s. So the gateways bind there, and some refused transactions starve.

## What we chose to do about it

The machines were neither busy nor held up by a few slow ones. They waited for each other, on links that were full of what they did not need. So the change is to how they coordinate, in this order:

1. A load that keeps its schedule, and a simulation that can be overloaded. Without them no change can be measured.
2. A gateway takes only its own share of each block, and a replica decides what it sends. That is the 1,309 MB/s that filled the replicas' links.
3. Nobody talks to everybody. That is most of the 24,000 packets a second at each gateway.
4. A stage that is full makes no new work for itself.

The patch is not in the product. It moves the collapse from 70,000 to 100,000 taps a second, and leaves its cause.
