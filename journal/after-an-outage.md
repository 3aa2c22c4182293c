# After an outage

[The third independent check](independent-check-3.md) left four findings. The worst broke a promise: after every replica had lost power for 16 s, a
phone waited 5.3 s for a receipt once a majority answered again, where 5 s is allowed. `tally bench` also counted thousands of outcomes that
wallets learnt over 5 s late. A rehearsal of the next check then found two more faults, both in elections.

## How it was reproduced

One machine of 16 cores, with a network namespace for each of three zones, and no added delay. Each of 3 replicas had 2 cores, each zone's two gateways shared
one core, and the pool had 1,320 timer slots. The load was `real-phones.toml` at `--scale 0.3` with 600,000 wallets, from 4 cores. The check's own phones paid beside it,
one for each gateway. Power loss was a pause of 16 s, and then a kill and a start. Builds ran on the machine's other cores.

**Each figure is one run.** "Held" taps are those that were waiting when a majority answered again, and their times count from then.

| Power loss on all replicas | The phones' longest gap | Held taps: median, p99, longest | Held over 5 s | Unresolved | Unpaid |
|---|---|---|---|---|---|
| 4b57b4c | 1.8 s | 2.8, 5.6, 7.6 s | 3,063 | 2,053 | 58 |
| With 1 and 2 below | 1.1 s | 1.2, 2.4, 4.4 s | 0 | 0 | 24 |
| 0b125db, with a pool of 3,000 slots, and builds on the run's own cores | 2.9 s | 5.0, 8.4, 10.3 s | 26,581 | 12,350 | 75 |

The last run is the only one with the gateways' new window of jobs, and it was disturbed: the generator was up to 8.5 s late. The gateway that was watched had
handed out its receipts 1.7 s after the majority answered. So the generator is the likely cause, but no clean run has shown that.

That showed the late outcomes, but no phone's gap of 5 s. So the gateways were starved: two carried the whole load on 3 cores, and from a second before the
replicas returned each core also ran three busy loops, for 11 s. Each gateway then had three times its share of the check's load, at about a quarter of the speed.

| The same, starved | The phones' longest gap | Held taps: median, p99, longest | Held over 5 s | Unresolved | Unpaid |
|---|---|---|---|---|---|
| 4b57b4c | 3.9 s | 2.8, 8.4, 17.5 s | 21,872 | 21,005 | 89 |
| With 1, 2 and 4 | 3.6 s | 3.6, 9.9, 16.5 s | 23,820 | 21,408 | 85 |
| With 3 too | 3.2 s | 3.3, 10.0, 17.5 s | 3,052 | 2,238 | 87 |

The check's 5.3 s itself never appeared, so only the next run on separate machines can show that it is gone.

## Receipts after an outage

The ledger was never the trouble. It committed the 50,000 proofs that had waited within a second or two. But the gateways had also kept about 140,000 reads.

1. **Reads wait for the blocks that bring the receipts,** and for 8 s then go through a window a thirty-second of the usual size. Before, they all left at once, and
   their answers took the gateway's thread just as the backlog's blocks came.
2. **A large first block gets 3 s.** It took over the 1 s that was allowed, so the feed began again at another replica. Meanwhile the pool, which gets only headers, was
   ahead. The gateway concluded that it was cut off, and sent away every caller whose receipt was on its way.
3. **Outcomes have a lane of their own.** A busy gateway refuses calls at its door. A wallet that comes back after its job has ended needs a replica's answer, and that waited behind all the
   old reads. The first change made this worse, and only the starved run showed it. A long queue of reads is also looked through twice a second now, and not ten times:
   that was about a third of the machine's thread.
4. **The generator checks its extra reads last.** One of its threads plays 200,000 phones, and receipts waited behind reads that no payment needs. The audit is as it was.
   This change's own gain was not measured.

Weighed and not built:

- **Refusing reads during an outage.** Every waiting wallet would go round all the gateways every 2 s, and be back at the same moment anyway.
- **Answering the newest reads first.** It would flatter the benchmark, whose old reads have no owner. A real wallet's oldest read is the one that its user waits for.

## A zone that is cut off

Its gateways still reached a replica and a dispatcher, both as stale as they were. So neither sign of being cut off applied, and they held each read for 8 s, as in an outage.
A wallet could meet two of them in a row. A gateway now also counts itself cut off when no replica serves, and most other gateways fell silent within a second of the last block.
Gateways that were lost earlier or later do not count, or a network that had retired half of them would refuse everybody in each outage.

| A zone cut off for 11 s | Longest wait of a tap during the cut, proved by the pool | p99 in the cut's middle | Unresolved |
|---|---|---|---|
| Before | 9.4 s | 1.6 s | 1 |
| After | 2.3 s | 0.5 s | 0 |

A shorter wait for every read would have done the same, but would cost a real outage several times the refusals.

## Every gateway down

A client waited up to 2 s to dial again, told its caller to wait for that, and the wallet then added up to 2 s of its own. The first pause is now at most 0.5 s, as between servers.

| Every gateway killed for 9 s. Times count from their start | The phones' longest gap | Held taps: median, p99 | Unresolved | Cores: each replica, the generator |
|---|---|---|---|---|
| 4b57b4c | 4.4 s | 4.8, 8.1 s | 2 | 1, 7 |
| 5fce4b9 | **5.6 s** | 3.2, 6.1 s | 0 | 1, 7 |
| The shorter pause, before changes 3 and 4 | 3.3 s | 3.6, 6.4 s | 90 | 2, 4 |
| 0b125db, with 3,000 slots, and probably builds on the run's cores | 4.3 s | 4.5, 7.5 s | 241 | 1, 7 |

**This case is not settled.** Wallets come back sooner, and 28,000 payments then queue for a pool that proves 6,600 a second. That probably explains the 5.6 s: the check's pool is three times as large.
The late ones that were read, in the third run, were all phones with connections of their own, which the generator plays in a few busy threads.

The first and last runs also showed a wrong page of notes, which wallets refused. A listener took its position from a replica that was ahead of the gateway's feed, and if its wait ended
first it got that position under the gateway's older header. Such a listener now waits for a header as high as the replica's. A test in virtual time fails without that; no run has been made with it.

## A replica that took 17 s to answer

The two rounds that showed it were those with empty and old disks. The log kept 1 GiB before the checkpoint, so such a replica replayed nearly the whole run, though the checkpoint was far smaller.
The log now keeps as many bytes as the checkpoint has, from 64 MiB to 1 GiB. The check's logs were not kept, so this cause is inferred.

| Five replicas, 1.6 million transactions: 739 MB of log, 130 MB of checkpoints | Restarted | Emptied |
|---|---|---|
| 4b57b4c | 0.7 s | 6.5 s |
| After | 0.5 s | 0.6 s |

## A leader that was still replaying

In the rehearsal the leader was paused while a newcomer had the whole log, but had applied 405 blocks of 1,126. The newcomer won, and made no block for 17.9 s. Elections looked only at logs,
and a slow leader handed over only once it had settled. A replica that is catching up now stands last. The longest log must still be able to win, so one that wins and has not settled
after 0.2 to 0.4 s hands over to a follower that is ready. If none is, as after a power loss, it stays.

That leader also left the 17.9 s out of the chain clock, and a later one put 21 s back in one step. It had taken each block that it applied after its start's barrier for a fresh one. A block now
counts as fresh only if the replica was fit to serve when it applied it. Until one has, a leader uses the majority's date, as after a restart.

Neither simulation could have found these: their ledgers apply a block in 3 ms at most. Both cases are now tests in virtual time, and each fails without its fix.

## An alarm that blamed the store

A flipped byte in a replica's own file made it differ from its sound copy, and the alarm said that the store was damaged. The alarm now names the side whose checksum fails.

## Why the generator runs late in an outage

On separate machines the generator ran 1 to 7 s late in every outage and recovery, and its audit counted thousands of late outcomes. It runs the product's client, so this could have been a storm of retries.

One machine ran 3 replicas, 6 gateways and 3,960 timer slots on 9 cores, and the generator on 7 others, with builds on further cores. The load was `real-phones.toml` at `--scale 0.3`, at its peak rate and with no payroll.
Every gateway was killed at 8 s for 6.5 s, and every prover paused at 29 s for 10.3 s. The servers were always ab0a11c. That showed lateness of up to 0.9 s, **but not the thousands of late outcomes.** A loss of all replicas was not run.

The wallets do not retry too much: their threads use less CPU in an outage than in calm. What saturates is the three threads that hold the cold and listening phones' real clients. There are three causes.

1. **With the provers paused, a phone copied its payment to one gateway after another.** A gateway says "accepted" only after the kernel's checks, so all stayed silent, and the phone took each for slow. Every copy had a session,
   four pings a second and a job. The first copy still goes when it did, since it gets past any one failure. The second gateway now gets 2 s more, and the third 8 s. The cost: a payment that two live gateways hold reaches a third 2 s later.
2. **A waiting link woke every 25 ms, and each check woke it again.** Tokio and the client's own code were about half of those threads' time. A phone now sleeps through the checks that can find nothing, and counts them afterwards.
   A test in virtual time shows that no ping or verdict moves. Time that the process overslept is taken off, as before, so a busy phone does not blame its gateway.
3. **With every gateway dead, each of a phone's retries dials all six.** That is 30,000 dials a second, and 46,000 if the generator has the threads. This is not fixed.

Cells with several figures have one for each run. CPU is in cores. Lateness is the worst in that phase.

| | ab0a11c | With 1 and 2, as shipped | 2 alone, six threads | 1 and 2, six threads | The same, at `nice` 5 |
|---|---|---|---|---|---|
| Calm: the clients' CPU | 0.99, 1.06 | 0.94, 0.88, 0.91 | 1.30 | 1.28 | 1.32 |
| Provers paused: the clients' CPU | 2.95, 2.98 | 2.79, 2.84, 2.72 | 5.21 | 3.72 | 3.66 |
| The gateways' CPU | 3.8, 3.8 | 4.0, 3.6, 3.8 | 4.9 | 4.1 | 4.2 |
| Dials a second | 2,431, 2,608 | 1,767, 1,918, 1,788 | 3,388 | 1,248 | 1,296 |
| Lateness, ms | 452, 526 | **857, 893, 738** | 303 | 41 | 37 |
| Gateways back: lateness, ms | 861, 741 | 1,009, 1,042, 838 | 3,327 | 2,717 | 811 |
| Held taps' p99, s: cold phones | 6.2, 5.6 | 6.2, 6.9, 5.6 | 3.8 | 3.8 | 4.2 |
| The same, all others | 6.0, 6.0 | 5.2, 5.8, 5.9 | 6.8 | 7.1 | 7.9 |
| Unresolved | not counted, 0 | 0, 3, 1 | 1 | 17 | 26 |

The first run had no file of faults, so its audit could not excuse the outage. The old runs came first, and the builds' noise was not the same throughout.

Saturated threads hide the gain, so the first fix shows best with six: 63% fewer dials, and 29% less CPU in the clients. With three, they now saturate about 3 s later in the pause, but then run later than before. We do not know why.
The first receipt came at most 1.2 s after a repair in every run.

**More threads were built and taken out again** (7957632, 553e37b). They suit the cold phones, but take cores from the threads that play nine payers in ten. A lower priority cured that lateness, in one run,
but more outcomes were late, and there was no time to learn why. Of the 48 late outcomes in these runs, 46 were of phones on shared connections that had tapped in the second before the kill.
They were probably shed by the returning gateways. These runs lack 5048808, which lets such a payment learn that it has committed, so six threads at a lower priority are worth another try.

**A recovery needs more cores than calm does.** In calm the generator takes 2.9 cores for 5,000 transactions a second. On separate machines a recovery commits up to 18,000, which at that cost is 10 cores. Give it those, or split it with `--part`.

Weighed and not built, for the third cause: a subscription that dials only some of the failed gateways at each retry. It would halve the listeners' dials, and double the time to find the one gateway that has come back.

## What is still wrong

- A starved gateway still leaves some outcomes late, and stays overloaded for as long as it is starved.
- Taps whose wallets need a read before they can build, such as a payment from a note just received, wait out the outage. Those from its first 2 s then ran out of their 20 s of patience.
- In the disturbed run, a gateway said for under a second that it could not get transactions stored, while the backlog's blocks came.
- The simulation's seed 281 passes, and so did 150 fresh seeds before the last changes. On 0b125db, 298 of 300 passed. Both others found no wrong answer, but had not settled in time.
  In 810190 a phone that proves for itself, at 4.7 s a transaction, was still working off its orders. In 810146 a wallet stayed busy for 85 s while it only read its mailbox.
  We took that for a stuck wallet, but its state shows a reclaim that waits for its note's moment, 180.3 s on the chain clock. A window counts from its attempt's deadline, and the simulation's
  allowance for settling, which ends at 150 s, does not know that. We left the allowance as it is.
  Both pass on later commits, but their events differ there, so that shows nothing. Their old traces show this:
  - 810146 was very likely the wallet's fault after all. Every payee claimed throughout those 90 s, and the waiting reclaim never asked whether its note was still there. It now looks once a minute.
  - In 810190 we found no fault. A stray answer takes the first 16 s. Then the phone, set to prove for itself, proves 16 transactions without a break, since overdrafts, claims and rotations
    part its payments. The allowance counts such a backlog only for the issuer. One that counted it for all would be looser, so such a seed can fail again.
  - On c68748c, 400 fresh seeds from 930000 all passed.
- Late outcomes on slow disks and on slow or lossy links were not looked for.
