# Where the calm gateway's extra quarter went

## The problem

At full size a calm transaction cost [15% more than at 447d41e](against-447d41e.md), nearly all of it in the gateways: 125 µs against 99. We had blamed the listeners' second connections and pings.
We found two other causes, which [the runs at half load](calm-cpu.md) could not show: there the port was not full, and the home thread had room.

## How to measure on a busy machine

We had 16 hardware threads, beside 16 that were compiling. One program's figures moved by a third between runs, and both programs collapsed at full size for want of cores.

- **Halve the limit on open files with the load.** The full run has 20,000 listeners and a limit of 20,000 files for each of two gateways. So ours are `ulimit -n 10000` and
  `real-phones.toml --scale 0.5 --scale-time 0.08 --set bursts=[] --set give_up_s=3 --set wallets=600000`.
- **Run two programs in one network.** The two gateways get the same load and the same noise. Where a change did nothing, they agreed within 1%.

## The floor

A listener that expects money must be pinged every 3.5 s, to be back within 6 s of a router forgetting it. That is 5,700 pings a second, or one for three transactions. Each of its notes is also sent twice.
A write over loopback took about 30 µs on the busy machine, since it includes the receiver's side, and writes were 22% of the home thread's samples.
At half load the home threads write 10,000 times a second against 5,200, and pings are 2,900 of those. By calculation the design's floor is 5 to 8 µs a transaction above 447d41e's, on a quiet machine.
Standby copies cost nothing in calm, since a job is copied only before "accepted".

## The changes

| Gateways side by side in one run, ms of CPU a second | d92b42f | All but the last change below |
|---|---|---|
| Arrivals | 176 | 131 |
| Runtime, which makes the handshakes | 158 | 81 |
| Home | 471 | 446 |
| **All** | **805** | **658** |

That is 18% less. Neither was crowded, so it leaves out the second change below.

| Cause | Change | Its own gain |
|---|---|---|
| A full port refused second subscriptions without a word, and each phone asked again at every ping: by calculation a thousand connections a second at full size. With `RUST_BACKTRACE` set, each refusal also built a backtrace | The alert `access_denied`, after which a phone waits 30 to 60 s. A dead gateway sends none, so a restarted one gets its listeners back as soon as before | The runtime's 77, and part of arrivals: about a tenth of a gateway |
| Work takes about twice as long away from home, and was counted in full. After one busy 50 ms, a home thread that could do it all in 55% of its time stayed crowded for good | Away time counts half | Gateways took 2,109 ms a second in a crowded run and 1,745 in one that was not, with dispatchers at 688 and 659. Four of the six runs before were crowded, and none of the five after (all at half load, and the later ones in a quieter hour) |
| Each cold call's unused TCP connection was accepted, watched and closed | `TCP_DEFER_ACCEPT` | 2% of a gateway's samples in those three system calls |
| Each tick asked every listener's connection whether it had gone | Once in 2 s where there are many | 0.8 to 1.4% of the samples |
| Calls were popped from a map one by one, and each busy message grew from 2 KB | Take the map whole, and start at the last size | About 3% of the samples |
| Each renewed subscription was confirmed by a ping, on both connections | None if the gateway was heard within a second and the phone expects money | Home threads' writes fell from 10,500 or 10,700 a second to 10,000 |

One change is in the generator. A phone drops an unused connection with a reset, but the benchmark's delay passed that on as an orderly close, which the kernel does hand to the process. It now passes on the reset.

## Against 447d41e

| In the order run, all valid | Servers, µs | Gateways | Replicas | Dispatchers | p99, ms: ordinary; cold; notice |
|---|---|---|---|---|---|
| 447d41e | 331 | 151 | 118 | 62 | 505; 515; 467 |
| All but the last change | 375 | 169 | 140 | 65 | 505; 517; 465 |
| As built, 15 minutes later | 442 | 199 | 166 | 77 | 511; 519; 471 |
| 447d41e | 384 | 177 | 135 | 72 | 511; 523; 465 |
| As built | 428 | 193 | 160 | 75 | 511; 523; 461 |

In an earlier, busier hour d92b42f's gateways took 275 µs against 447d41e's 208, in invalid runs. So their excess fell from about 30% to 11%.

The servers are still 13% over in these runs. Over half of that is in the replicas: heartbeats, notices between followers and a first backup, which weigh far more in 27 s at half load.
At full size and length they and the dispatchers were only 5 µs over. By calculation the full run is then 3 to 7% over, but **these runs do not show it**.

`silent-gateway.toml`, shortened as [before](calm-cpu.md), still meets its targets in one valid run. With a gateway frozen, the p99 for the first 10 s and the rest was 589 and 525 ms, 783 and 768 for cold phones, and 596 and 488 for notices.

`evening-peak.toml` for 21 s, with a million wallets, no payroll and all but the last change, was valid on the 16 threads. It took 236 µs, where a third of release 0.1.0's 770 is 257, at a p99 of 528 ms.
At half the load the servers used 2.8 cores in place of 4.0, which is 331 µs. Each is one run, and 0.1.0 was not run again.

## What did not help, or was not built

| Idea | Result |
|---|---|
| Thin LTO | Side by side, gateways took 741 ms a second with it and 735 without, and dispatchers 283 and 278 |
| One runtime thread in place of four | Side by side, a follower's runtime took 136 ms a second against 191, and a gateway's 96 against 150. That is about 7% of the servers at half load, and the largest gain left. But a flood needs the four. Tokio has no way to rest some, and by our reading a task that blocks one on purpose can strand another task there. Not built |
| TCP keep-alives in place of pings | The kernel of a frozen gateway answers them, and so does a proxy. Not built |

## The ledger alone

`bench-ledger --gateways 2 --accounts 1000000 --seconds 12 --wait-ms 400` on the same 16 threads, in the order run. Only 447d41e had a store.

| Program | Committed/s | p99, ms | Gateways, µs | Replicas, µs |
|---|---|---|---|---|
| As built | 161,876 | 735 | 29.5 | 36.7 |
| 447d41e | 167,512 | 937 | 26.2 | 42.7 |
| d92b42f | 179,811 | 774 | 28.1 | 32.4 |
| As built | 174,478 | 726 | 28.5 | 36.0 |

**The gateways still take about a tenth more, and these changes won none of it back.** For each signature checked, their profile has 1.6 times 447d41e's samples in `writev`, and 1.3 times in the allocator.
They send each batch to three replicas, which is the likely cause. But one run without [those copies](lanes.md) was no cheaper, at 30.4 µs against 28.3, so it is not shown.

**We found no stall that is new.** 447d41e's benchmark did not report stalls, so we watched a replica's height and every thread's state, about 30 times a second, with 3 million accounts.
Its longest gap between blocks was 344 ms in 40 s, and d92b42f's 328 ms in 80 s. In every gap over 260 ms the ledger's threads were running on all three replicas, and no wait for the disk was among the commonest states.
Only one of d92b42f's three fell in a checkpoint. So a stall is a block being applied on full cores. We did not reach the 460 to 650 ms seen at twice this rate.
The pauses that cc36373 removed were between a session's writes, and checkpoints still pause.
