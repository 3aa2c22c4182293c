# A gateway's lanes and doors

## The problem

At 675d7b9a an outage of the replicas multiplied the calls, and a gateway that was offered twice its limit committed a fifth of it and stayed there.
[Shedding](shedding.md) had two paths, one at the door and one in the table, and neither ever refused a read.

## How it was measured

Each node had its own network namespace, on five cores of a 32-core virtual machine. Builds ran on the others, and the host took between none and 66% of the time.
**A core's speed changed about twofold from one run to the next, and the generator was late in most. Every row is one run, so trust only large ratios.**
Only the gateways' program differed. The other servers and the wallets were 675d7b9a's, which have no budget for copies.

## An outage

Six gateways, three dispatchers, three replicas and the provers shared two cores. The load was `real-phones.toml` at 600 taps a second, and all replicas lost power for 20 s.

| Host | Gateways | Most `UNAVAILABLE` a second | Most reads waiting | Unpaid | Late outcomes |
|---|---|---|---|---|---|
| Busy | 675d7b9a | 12,300 | 148,000 | 51% | 8,458 |
| Busy | Callers stay in a shared fault (c179d079) | 2,800 | 44,000 | 45% | 5,165 |
| Busy, a quarter as many accounts to replay | With lanes, doors and distances | 4,700 | 25,000 | 15% | 3,697 |
| Quieter, those accounts | 675d7b9a | 7,500 | 118,000 | 8.3% | 0 |
| The same | With b05330e0 too | 0 | 17,000 | 5.5% | 0 |

In the last row the gateways served 3,300 calls a second in calm, at most 4,300 in the outage, and 9,700 and 8,500 in the two spans of 3 s after it. That rush is the
backlog's own mailbox reads and claims. New taps' p99 was under 1 s within about 3 s of the first block, and within 9 s at 675d7b9a. The unpaid had met their deadlines.

- **A gateway could not tell an outage from a partition**, so it sent waiting callers round all the others. Bulletins now carry heights.
- **The first block after an outage evicted everyone.** We did not expect this, and found it in the logs of the third row. Two blocks with others' transactions, a second apart, showed that
  "others can store, and this gateway cannot". The last block before an outage and the first after it are such a pair. All six gateways said so at once.
- **Shedding that began before an outage lasted through it.** In another run, at 2,000 taps a second, 675d7b9a refused every payment for all 12 s.
- **Sweeps.** Reads expire in order of age, and peers' holds are in one map that blocks clear. This gain was not timed.

## Lanes

Calls wait in lanes inside the machine, so the simulation runs them. A shortage of any kind only stops calls leaving the lanes, and only lanes shed.

| Choice | Why |
|---|---|
| Lanes in the machine, and not between the doors and the table | Only the table knows a resend from a new job |
| Short cores are found by rounds, and not by a measured delay | The table begins more work only after the threads that share its cores have had a turn. That needs no controller |
| Retries have a fifth lane | As one client within the payments' lane, they took half of it from a lone back end |
| `POOL_FULL` for a datagram, but never for `Submit` or `GetOutcome` | A wallet answers it by sending its witness, also one that chose to prove for itself |

One gateway had 14% of a core, beside a real-time loop. It carried 1,850 to 2,800 transactions a second, by the host's state. It was offered 2,400 taps a second and their claims for 28 s, and then 600.

| Version | Committed a second: mean; last 4 s | Median wait 4 to 8 s after the fall | Late outcomes |
|---|---|---|---|
| 675d7b9a | 820; 280 | 19.7 s | 3,085 |
| Lanes, with two reads for each job | 1,500; 970 | 0.7 s | 6,150 |
| One read for two jobs, and vain questions refused on arrival. A slow host | 420; 40 | 16.6 s | 47,504 |
| Outcomes wait 8 s, and a round's work grows with its calls. A fast host | 2,530; 2,240 | 0.55 s | 15 |
| The same, with reads before leftover claims | 1,050; 160 | Unpaid | 33,225 |
| A round sorts a bounded number of calls, and its work is fixed (db19e935) | 950; 510 | 12.3 s | 38,953 |
| **Reads are told to wait up to 10 s** | 1,510; 670 | 2.3 s | 259 |
| Doors refuse reads while their lane is full (8e4c1e86). A busy host | 880; 470 | 2.4 s | 30,104 |

What we got wrong:

- **We shed outcomes after 0.2 s, like the rest.** A refused wallet was back within 2 s, and an answer would have cost two or three refusals and ended that.
- **We let a round's work grow with its calls**, so that refusals could not take all the time. Tens of thousands of reads then timed out inside the gateway, probably because the rounds grew too.
- **Leftover claims took the unused turns**, so reads were shed long after the load had fallen.
- **Refusing reads at the door** should halve their cost. No run showed a gain. Refusals also rose after the fall, we think because the emptied lane's pauses began again from their shortest. b1f51f6e removes it.

Then each stage was narrowed, at 2,000 taps a second for 28 s after a ramp, and 500 after that. The links were shaped with `tc`, and dropped packets.

| Narrow stage | About its limit | 675d7b9a: committed; median wait 4 to 8 s after the fall | Lanes |
|---|---|---|---|
| The gateway's core | 1,900 to 3,000 | 210; unpaid | 2,590; 0.6 s. With doors that refuse reads, 1,880; 0.6 s |
| The dispatcher's link | 2,170 | 2,110; 0.5 s | 1,960; 0.5 s |
| The replicas' links, with no extra reads | 1,950 or more | 1,060; 9.7 s | 1,260; 0.6 s |

These limits are the best rates that the runs showed, and not rates with shedding off. In the first row the host was slow for 675d7b9a, and so fast for the lanes
that they were offered only about 1.3 times their limit.

## Doors

A door keeps its own sessions, so a ping never waits for the table, and an old client has less reason to copy its calls. The first socket is bound without `SO_REUSEPORT`
and only then given it, which keeps a second process out with no lock file. A request is acknowledged before it is opened, since silence costs a handshake.
The gain of several doors, and their cost in calm, have not been measured alone.

## Distance, and uneven loads

Three regions were 30, 50 and 70 ms apart, and the leader's was cut off at 1,500 taps a second. The four surviving gateways of 675d7b9a committed 728, 10, 1,910 and 20 a second.
New gateways under the same wallets committed 1,331, 37, 1,315 and 14. Two were idle before the cut, too. So most of the cause is the back end's client, which leaves a gateway whose payments take
an eighth and 20 ms longer, as those far from the leader do.
With every program new, at 900 taps a second, the survivors committed 972, 273, 488 and 252, and only the favoured one shed. So subtracting the client's own round trip is not enough: a gateway's
distance to the leader is in the wait too. A run of those programs at 1,500 was overloaded before the cut, on a busy host, and did not recover.

The gateway had two such faults of its own, which [regions.rs](../crates/gateway/machine/tests/rules/regions.rs) shows. It sent batches for a far leader through a follower, and it called itself slow once its region's replica was gone.
We also guessed that a longer way to the new leader would shrink the window for good. The test for that passes without the fix.

## What is not met

- **90% at twice the limit**, for the cores on a slow host and for the replicas' links. A shed tap costs about nine refusals of 5 µs each, and a transaction costs 50.
- **Calm within 3 s** holds for the median. The p99 stays at seconds, probably for wallets whose earlier payment is still waiting out its pause. Each overload also left a few outcomes late.
- **A flood of reads and resends** delays no payment in virtual time. The one real run was overloaded before its flood began.
- **After a long outage at full size**, more wallets read their accounts than the 49,000 that may wait. The rest are refused and come back. [They are now kept](kept-reads.md), which is unmeasured at that size.
- **Survivors' loads within a fifth.** A gateway could tell its callers its own distance to the log.
- Elections and the leader's judgement of its followers still assume 10 ms between servers.
