# Shedding an overload

## The problem

Three gateways that carried 109,000 transactions a second committed 63,000 to 72,000 when offered more. The only brake was to refuse
jobs once proofs had waited 30 blocks for credit, and nothing at all watched the gateway's own threads or its link to the pool.

## The rule

A fixed limit on jobs in flight would refuse payments after every election. So the gateway looks for a **queue that stands**, as CoDel does: over 100 ms
in each of six ticks, for its own thread, on the way to the provers, for the credit or on the way into the log. Only then is there a **window**. Each job that is stored
lets the next in, and the window follows the queue's length, as LEDBAT's does. Small claims may use three quarters of it, so payments go first.
Transactions that come with a proof may queue for 1 s. With the first rule's 200 ms, `bench-ledger --wait-ms 400` had about 10,000 refusals a second at 320,000,
and a p99 of 1,050 ms where release 447d41e had 640 to 740.

A gateway that is short of cores has its queue in its sessions' sockets, where the machine cannot see it. So a session says how long it has had
more to read, and loses its part of the window for that.

## The first rule: a rate

It let jobs in at the rate at which they left, corrected to keep 200 ms of queue. Two gateways on separate 4-core virtual machines, with two dispatchers and timer provers, carry about 90,000 payments a second. Each row is
one run of 25 to 35 s, with a give-up time of 8 s. The rates are the gateways' own counts. The generator ran late in the one that was audited, so these show
the shape and no more.

| Version | Offered | Committed a second | What was wrong |
|---|---|---|---|
| Watch only the credit and the verifiers | 80,000 | Fell to under 10,000 | It never shed. Jobs piled up on the way to the provers, and after 1 s each was checked, copied and hedged as well |
| Also count jobs that the pool has neither proved nor queued; refuse a back end's flood before decoding it | 110,000 | 20,000 to 80,000 | A full gateway found itself slower than the other and sent all its wallets there, in turn. And shedding ended as soon as the queue had drained, with the crowd still at the door |
| A gateway at full stretch is not ill; shed until nobody is refused; count the wait for the machine | 110,000 | 47,000 to 93,000 | Payments past their deadline used up the allowance, and a wallet that asked for an outcome was told to stay away for up to 10 s. 2,291 learned theirs late |
| **Mend those two** | 110,000 | 49,000 to 89,000, mean 73,000. Shedding ended 2 s after the load fell | Not audited |

With proved transactions alone (`bench-ledger`), the same gateways committed 133,600 a second at their limit, and **135,100 when offered 274,000**, with a clean
audit. In virtual time, with the credit or the link to the pool as the narrowest stage, twice the limit keeps 95% of it and wastes no proof.

On the whole path the rate held at first, and sagged once the first deadlines passed:

| With the last version above, one run each | Limit | Offered | Committed a second |
|---|---|---|---|
| 2 gateways | About 90,000 | 110,000 | About 80% of the limit |
| 8 gateways, 6 dispatchers and 3 replicas of 8 cores | About 180,000 | 290,000 | 130,000 to 170,000 for 10 s, then 27,000 to 110,000. 279,000 outcomes were learned late, and the generator ran late |

The same 8 gateways carried 150,000 a second calmly, at a mean of 360 ms from call to receipt. That run was not audited.

A gateway has since answered one "never" itself: the deadline has passed at a fresh tip, and its own copy shows the account short of the nonce.
We thought that this was the cure. But a wallet that gives up believes no such answer: it reads its account, and that still goes to a replica.

## A small limit on one machine

Each stage was made narrow in turn, so that the generator could keep up. Taps jump to about twice the limit from second 3 to 17, and then fall to under half of it.
Four notes in five are claimed, and payments give up after 8 s. Other work on the machine changed a core's speed up to twofold between runs.

| Narrow stage | How | Limit, transactions/s | Taps/s |
|---|---|---|---|
| Pool | 800 slots | 4,000 | 4,400 |
| Ledger | `slow_link` on both followers | About 5,300 | 5,200 |
| Dispatchers' links | `slow_link` on both | About 2,000 | 3,000 |
| Gateways' links | `slow_link` on both | About 2,900 | 3,000 |
| Gateways' cores | Both on one core, of which a real-time loop takes 70% | 7,000 to 8,000 in one ramp | 9,000 |

Each row is one run. A star marks one in which the generator ran late. "Lost" payments were told "accepted" and did not commit.

| Narrow stage | Rule | Committed/s in seconds 4 to 17 | In 10 to 17 | Unresolved | Lost | Taps that failed, 5 to 9 s after the fall |
|---|---|---|---|---|---|---|
| Pool | Rate (4b57b4c)* | 3,930 | 3,930 | 0 | 0 | 0 |
| | Window* | 3,950 | 3,980 | 0 | 0 | 0 |
| Ledger | Rate* | 2,930 | 1,670 | 373 | 2,170 | 17% |
| | Window, until a batch is made* | 2,730 | 1,770 | 3,033 | 38,075 | 71% |
| | Window, until it is stored | 4,180 | 5,250 | 370 | 0 | 0 |
| | A smaller first window, shorter first pauses | 3,720; 2,810* | 4,860; 3,790* | 4; 370* | 0; 28* | 0; 2%* |
| | It reopens quickly | 3,680 | 4,480 | 432 | 10 | 0.5% |
| | **An accepted payment asks again soon**\* | 3,060 | 3,900 | 0 | 1 | 0 |
| Dispatchers' links | Rate | 390 | 80 | 0 | 52 | 42% |
| | Window, any delay taken for a queue | 850 | 830 | 0 | 0 | 10% |
| | A falling rate taken to show that there is no queue | 520 | 160 | 39 | 535 | 42% |
| | Only few jobs taken to show that | 560 | 390 | 56 | 97 | 8% |
| | A smaller first window, shorter first pauses | 1,060; 1,290 | 1,170; 1,510 | 1; 9 | 0; 1 | 1%; 14% |
| | It reopens quickly | 840 | 880 | 50 | 51 | 16% |
| | **An accepted payment asks again soon** | 1,130 | 1,260 | 0 | 6 | 2% |
| Gateways' links | Rate | 1,650 | 1,400 | 13,747 | 7 | 20% |
| | Window, without the wallet's change* | 1,800 | 1,570 | 13,327 | 1 | 7% |
| Gateways' cores, side by side | Rate* | 1,920 | 940 | 3,497 | 11 | 47% |
| | **Window** | 2,490 | 2,100 | 0 | 0 | 12% |

With the cores as the limit, three earlier builds of the window made 2,000 to 5,800 and the rate 3,350, each at another time. That spread is mostly the machine's.
The quick reopening has no gain that these runs can tell from noise.

## What it costs other loads

| Valid runs, side by side | Rate (4b57b4c) | Window |
|---|---|---|
| `evening-peak.toml` at 6,400 transactions/s for 15 s: p50 and p99 in ms, two runs | 344, 502; 345, 504 | 343, 502; 344, 504 |
| `surge.toml` at three tenths of its load, squeezed into 26 s, one run | 3,201, 6,614 | 3,202, 6,569 |

An earlier calm pair, with too few cores for the generator, had p99s of 599 and 637 ms.

| `bench-ledger --gateways 2 --wait-ms 400` for 14 s on 16 cores, one run each | Committed/s | Refused/s | p99, ms |
|---|---|---|---|
| Proved transactions queue for 100 ms, as others do | 283,000 | 68,600 | 2,061 |
| **For 1 s** | 280,800 | 0 | 721 |

Every other run of the window on this page is from before that last change.

## What we got wrong with the window

- **Credit does not show a full link to a follower.** The first share is 2 MiB a block, so seconds of work entered the log. Blocks then stopped, which the gateway took for an
  outage, and it shed nothing. Now a job stays in the window until it is stored, and the time that this takes counts as a queue.
- **A long way looks like a queue.** With 400 ms to the provers the window fell to its floor, and calm traffic was refused. Now a delay of up to 500 ms that does not grow starts nothing.
- **A falling rate does not show that the queue has gone.** We raised the estimate of the way when the rate fell and the delay stayed, as BBR might. But a
  long queue lowers the rate too, since proofs are then made again, and the estimate ran away. The only proof that we trust is a delay that stays with almost no jobs under way.
- **A large first window is worse than a small one.** We began from the jobs inside less the measured queue. That measure lags, and the repeats inside never died down.
- **An accepted payment could be kept away for 10 s.** Its wallet asked another gateway, heard "pending", sent it again and was shed, while the first gateway committed it.
  That was every unresolved payment that we looked at in the ledger's and the dispatchers' last rows. Such a wallet now waits 1 s, and the door leaves refusals to the machine, which knows repeats, while that has time.

## What is not met

The aim was 90% of the limit, nothing unresolved, and calm 5 s after the load falls. Only the pool meets it, as it did before. In virtual time the credit, the log and the link to the pool do too.

- **Shedding a payment is not free.** It costs the gateway about two refusals, and one or two relayed reads of the account when it gives up. When cores or the
  gateway's own link are the limit, those take the place of payments, and the rate sags after the first deadlines. On a 2 MB/s link 11,000 reads waited at one gateway.
  Not tried: a back end's client that refuses for a full gateway, a wallet that reads only once its deadline has passed, and relaying reads off the home thread.
- **The first half second is let in whole.** Behind the followers' links that is followed by a stall of 1.5 s, and the rate is back only after 4 to 9 s. Three of the five runs since stalled again near second 16.
  We guess that the leader's lease of 400 ms runs out on a full link with a round trip of 200 ms, and have not shown it.
- **Claims that gave way keep the stage full** for 10 s after the fall. The median wait is calm by then, but the p99 is several seconds.
- **A server's chain of claims** leaves thousands of children waiting for a parent that was shed.
- The 8 gateways that collapsed [no longer do](full-size.md#over-the-limit), but some outcomes come late. `bench-ledger` has not been run again at twice its limit.
