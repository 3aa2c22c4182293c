# The table of overload, and its two riddles

`overload table` plays every stage at 2, 4 and 10 times a limit that it measures, with both shares of cold phones and both deadlines. It also plays old wallets, an outage, a storm of reads, a reconnection and a storm of pings.
[The model](simulated-capacity.md) is the same. The report now counts watches and late outcomes too.

**Old wallets are today's wallet behind a mask.** The simulation strips `is_void` from their calls and `pool_is_full` from their answers, and their client has 0.6.0's timing.
They lack 0.6.0's questions after a refusal as `OVERLOADED`. `lab/other-wallets` plays the real ones.

## Where it stands

With the gate and reservations, deadlines of 8 s, seed 0 and a scale of 25. One run each. **Most of the table has not been played**, since a row takes minutes of a core.
The first five rows are of a slightly earlier gate, and judged calm by the p99 of a hundred taps.

| Stage | Cold | Offered | Limit | Paid | Calm after | Verdict |
|---|---|---|---|---|---|---|
| The pool | 0.1 | 4 times, new or old wallets | 950 | 102% | 7 s | Met |
| Replicas' cores | 0.1 | 4 times | 1,320 | 114% | 16 s | Missed by 3 s |
| Gateways' cores | 0.1 | 4 times | 2,130 | 74% | Never | Missed |
| | 0.1 | 4 times, old wallets | 1,936 | 46% | 8 s | Missed |
| | 0.8 | 10 times | 900, given | 104% | Never | Missed |
| | 0.8 | 2 times, at a scale of 10 | 996 | 120% | Never | Missed |
| | 0.8 | 4 times | 823 | 113% | Never | Missed |
| | 0.8 | 10 times | 823 | 58% | 10 s | Missed |
| | 0.8 | 4 times, old wallets | 905 | 31% | Never | Missed |
| Gateways' packets | 0.8 | 4 and 10 times | 655 | 132%; 133% | Never | Missed |
| | 0.8 | 4 times, old wallets | 541 | 152% | Never | Missed |

"Never" means that some tap in the last 5 s took over a second. Where we looked, the median was calm at once, and the gateways stayed 90% busy refusing the reads of expired payers.
Between the two rows at ten times, phones began to keep listening to a silent gateway after a refusal, and the gate changed. We did not find which of those cost the share.

## Why replicas that are short of cores collapsed

Three replicas of a twentieth of a core judge 3,570 transactions a second, and their limit was 1,320 taps. Twice that was offered.

| Gateways | Scale | Paid, in the worst 10 s | Blocks a second | Proofs a second |
|---|---|---|---|---|
| With lanes | 25 | 23% | 0.2 | 3,000 |
| With lanes | 5 | 28% | 0.3 | 3,000 |
| With the first gate | 25 | 109% | 3.5 | 1,500 |

The gateways went on proving all that came, and the leader took it. Blocks then took 4 s each, and what was in them had expired.
The leader's share for a stream cannot fall below 64 KB in 125 ms, which is 1,570 transactions a second for each gateway. The simulation does not scale that, so at a scale of 5 it is over four times what these replicas can judge.
At the real size it is 3,100 a second for two gateways, and **85,000 for 54**: replicas that are slower than that cannot protect themselves. This is read from `rules/admission.rs`. We did not run it with a lower floor, nor at a scale of 1.

The gate's window takes the leader's place. With that first gate calm still did not return, since claims and voids then held the replicas at 99%, and new taps' p99 at 1.8 s.

## Why calm is late in a pool with deadlines of 120 s

It is arithmetic, and no loop. The pool made 1,000 proofs a second throughout, and 97 in 100 went to payments.
A peak of x times for 20 s leaves 20 (x - 1) seconds of work, and half of the pool is spare afterwards.

| Peak | Work left at the fall | Calm after, in order of arrival | Simulated |
|---|---|---|---|
| 4 times | 57 s | 109 s | 114 s, and 140 with old wallets. The targets are 125 and 135 |
| 10 times | The whole deadline | Over 200 s | Not within 135 s |

The 125 s after the fall hold 60 s of new taps. So calm in time needs a backlog of at most half a deadline, from the first second, **and** those who were refused must come back behind new taps.
The dispatcher's first refusal comes only at a whole deadline, and a ticket keeps its holder's place. To meet the target, the pool would have to fail payments that it can now prove in time. That is [a choice](pool-refuses-early.md#where-it-does-not-meet-the-target), and it stands.

## A few slow taps while claims are queued

[An earlier run](pool-refuses-early.md#other-loads) had taps of 1.0 to 1.1 s long after a rush, and did not trace them. Here is one of 1.22 s, from a phone with a round trip of 182 ms.
Its claim had been queued for 24 s. It tapped just as the pool took that claim, and its payment replaced the claim, with the same nonce. The claim won.
The wallet then read its account and its transactions, and built the payment again: four round trips and a proof.

Two of the 1,080 taps from 10 s after the fall took over 0.8 s, so their p99 is well under a second. But at a scale of 25 a second has 20 taps, and its "p99" is its slowest. So one such tap failed `rush`.

| Option | Verdict |
|---|---|
| Judge the p99 over a hundred taps | Truer, and it passed. But it eases a test, and mends nothing |
| Take the claim's state from the account's answer | Saves one round trip, which leaves 1.04 s |
| Build on the claim, and do not replace it | No race, but the payment takes two proofs of a full pool |
| **Go on waiting for the replaced claim's outcome** | Built, in `overtaken.rs`. That call is out already. Its receipt comes with the payment's `never`, so both reads are saved |

A phone with a round trip of 200 ms whose claim begins just after its tap can still take about a second.
