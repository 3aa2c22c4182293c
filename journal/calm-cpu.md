# What riding out a failure costs in calm

## The problem

A calm transaction may cost the servers a tenth more CPU than at 447d41e. In `real-phones.toml` it cost 143 to 153 µs against 111 to 115.
That run also left 10 or 11 claims unfinished. Second subscriptions had taken the gateways' last open files, which 942c3f3 mended. None was left in six runs since, two of them at full load. A seventh collapsed for want of cores, and left 7.

## How to measure on half a machine

We had 16 hardware threads, whose neighbours were compiling. The whole workload fills them: 447d41e then took 222 µs, our own runs were invalid, and one collapsed.
So these runs are `real-phones.toml --scale 0.5 --set wallets=1000000 --scale-time 0.2 --until 23 --set give_up_s=3`. All were valid, with clean audits.
Costs that do not depend on the load weigh twice as much here. The dispatchers' work has hardly changed, so their column shows how fast the machine was.

| Each row is one run, in this order | Servers, µs | Gateways | Replicas | Dispatchers | p99, ms: ordinary; cold; notice |
|---|---|---|---|---|---|
| 447d41e | 295 | 134 | 108 | 53 | 505; 499; 469 |
| Pings in turn, and turns in replicas | 320 | 152 | 117 | 50 | 502; 499; 468 |
| The same, with a thread for arrivals | 307 | 137 | 121 | 50 | 503; 500; 461 |
| Before these changes (4b57b4c) | 391 | 182 | 151 | 58 | 504; 508; 465 |
| **As built** | 330 | 148 | 129 | 53 | 504; 505; 458 |
| 447d41e | 285 | 127 | 106 | 52 | 505; 511; 474 |

The excess fell from 33% to 4% in one run and 16% in the other. Against the dispatchers' column it fell from 21% to 10% and 14%. **So the limit of a tenth is not shown to be met.**

## The changes

**Pings in turn.** A listener pinged each of its two gateways every 4 s. One subscription covers the other, so the pings are only for a router that forgets both.
It now pings one every 3.5 s, and a failure of either checks the other. That is four sevenths of the packets. It was not timed apart from the replicas' turns.

**A thread for arrivals.** A cold payment brings a datagram, probes, and a TCP connection that is never used. Each woke a runtime thread or two.

| Where they are taken | Result |
|---|---|
| The runtime's threads | 629 ms of CPU a second there, with 5,850 wake-ups |
| **A thread of their own that works in turns** | 464 ms for it and the runtime together, with 2,690 wake-ups |
| The home thread | Tried only at full load, in invalid runs: 131 µs in the gateways against 117 for a thread of their own. A rush of cold phones would also hold up every payment |

**One way to gather writes.** A busy session paused between writes, unless its thread took turns. That pause is deleted, and a replica's home thread takes turns of up to 4 ms.
It now wakes 1,900 to 2,400 times a second, against 4,900 before and 2,600 to 3,000 at 447d41e. [An earlier trial](home-thread.md) of such turns, beside the pauses, had gained nothing.

A back end's session no longer pauses at all, which could hurt in a flood. `bench-ledger --accounts 1000000 --seconds 16 --wait-ms 400` gave 315,062 a second with the pauses, then 243,249 and 303,030 without, then 282,349 with them, in a run whose audit we cut off.
That is too noisy to exclude a loss of a tenth. The gateways' CPU over the generator's was 1.73 with pauses, and 1.76 and 1.79 without.

Wallets' sessions keep their own framing, for [the reason already found](said-once-in-the-pool.md): tokio-util's codec reserves a frame's whole length on a stranger's word.

## What is left

| ms of CPU a second, as built and at 447d41e | Cause | Why it stays |
|---|---|---|
| Gateways' home threads: 806 and 604 | Probably twice the listeners' connections, and their pings | They make a vanished gateway cost a listener nothing |
| Replicas' runtime: 408 and 284 | Probably the messages for [faster failover](faster-failover.md), and clearing new pages | Failover would be slower |
| The store's threads: 76 and none | A backup, with every piece read back | A backup that is not read back is not known to be one |

A listener whose second subscription is refused for want of files tries again at each ping. We thought that backing off would save little. That was wrong: the full workload fills the port, and [it was a large part of the excess](calm-cpu-again.md).

## Failover

`silent-gateway.toml --scale 0.5 --set wallets=1000000 --scale-time 0.35 --until 50.5 --set give_up_s=5`, as built: one valid run, with no tap unpaid.

| p99, ms: the first 10 s; the rest | Ordinary | Cold | Notice |
|---|---|---|---|
| A gateway is frozen for 21 s (targets 1,000; 850) | 553; 509 | 753; 754 | 548; 449 |
| The leader is frozen (target 900) | 516 | 532 | 496 |

At full load, before these changes, the gateway's row was 695; 527, 989; 761 and 729; 488, in a run that was invalid.
