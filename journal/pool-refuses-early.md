# The pool refuses at once what it would not get to

## The problem

In [the rush](voids-last.md) the gateways took 2,900 µs for each committed transaction, where they take 80 at the evening peak. With voids last, they took as much as before.
Their profile was flat: the largest entry was 5%, for opening datagrams. So we counted calls.

Calls a second from 26 to 46 s, for each 1,000 taps. One run each at 0.3 of the size:

| | 0.6.0 | Voids last | Now | Now, at full size |
|---|---|---|---|---|
| Submissions | 4,490 | 3,450 | 1,290 | 1,310 |
| Outcomes | 2,070 | 1,370 | 300 | 310 |
| Account reads, of which the workload makes 1,000 | 4,150 | 3,690 | 2,100 | 2,200 |
| All calls sent | 11,650 | 8,850 | 3,880 | 3,930 |

A calm tap makes 3.6 calls. There were three causes.

1. **Five taps for each commit.** That is the workload, and a factor of five.
2. **A loop in each payment's last second.** The pool dropped the job as out of time. The gateway asked a replica, which said `pending`. The wallet read its account and sent the job again, and the pool refused it again.
   That is about two more rounds of three messages each, for four payments in five.
3. **Waiting in vain.** Each payment was checked by a prover, held at the other gateway, asked after and probed for 8 s. Its void then did the same for a minute.

## The design

A job that the pool drops is answered `POOL_FULL`, with the rest of its time as the pause. And few get that far: a dispatcher refuses a new payment that the queue leaves no time for.

**Half of its time, once the overload stands.** A queue that is as long as the deadline drains in two deadlines at half the load, whatever is refused. With voids last and nothing else, calm took 14 s, and the target is 13.
Half a deadline drains in one. So after the first refusal a payment must fit into half of its time, until a second has passed with none. Those who are paid wait 4.1 s at the median, where they waited 7.7.
It costs the payments that the longer queue would have held at the fall: 3% fewer were paid in the whole run.

**The pause is as long as the overload has lasted**, up to 25 s. In a rush that has outlasted the deadline, each payer therefore calls once.

The gateways now take 1,650 to 1,860 µs for each commit at full size. That is about 90 µs for each of 20 calls. We did not run the cure of the loop without the early refusal.

## What was tried

| Option | Result |
|---|---|
| Judge by every queued payment | A test showed that a stranger's 5,000 unchecked jobs then had honest payments refused. Only checked ones count |
| Judge a ticket holder by its own place | Not built. Holders would always get in ahead, and the queue would grow back to a whole deadline |
| Always ask for half of the time | Not built. A burst that the pool can work off in time would lose half of its payments |
| Refuse in the gateway's router | Not built. It saves the trip to the dispatcher, but the scaler would not see those payments as offered |

## Other loads

In the simulation, `overload narrow pool N` offers N times 600 payments a second for 20 s to a pool of 1,000, and then 300. One run each, with new wallets:

| N | Deadline | Receipts a second, in the two halves of the surge | Calm after |
|---|---|---|---|
| 2 | 8 s | 949; 978 | 6 s |
| 4 | 8 s | 954; 975 | 5 s |
| 10 | 8 s | 953; 972 | 5 s |
| 2 | 120 s | 951; 980 | 15 s |
| 4 | 120 s | 941; 983 | 43 s |
| 10 | 120 s | 928; 979 | Not within 140 s |

The times for 8 s are with `--scale 2`. With the scene's own scale a second has 30 taps, so its p99 is its slowest. A few taps take 1.0 to 1.1 s while claims are still queued, and the first two rows then fail. We did not trace those taps.
At 4 and 10 times, the scene with deadlines of 8 s also ends before the last 100 and 2,600 claims.

On processes, a pool of 200 proofs a second was offered N times its whole rate for 30 s, and then half of it. Figures are scaled to 1,000, for new wallets and then those of 0.6.0.
Up to twelve networks shared one quiet machine, and only the two runs of N = 2 with 120 s were valid.

| N | Deadline | Receipts a second in the worst 10 s | Calm after | Unpaid |
|---|---|---|---|---|
| 2 | 8 s | 934; 961 | 6; 7 s | 36; 37% |
| 4 | 8 s | 928; 954 | 7; 7 s | 65; 65% |
| 10 | 8 s | 961; 944 | 6; 6 s | 86; 85% |
| 2 | 120 s | 948; 938 | 62; 85 s | None |
| 4 | 120 s | 929; 921 | Not within 135 s | None; under 1% |
| 10 | 120 s | 894; 897 | Not within 135 s | 51; 51% |

No read failed, and no accepted payment was lost. The new wallets' audits were clean. The audit of 0.6.0, which excuses no overload, counted 1 late outcome at N = 4 and 32,857 at N = 10, both with 120 s.

## Where it does not meet the target

A surge that fits its deadlines is not refused, so calm returns only when it has been worked off. At ten times the limit for 20 s with deadlines of 120 s, the simulation was still 14 s behind at 125 s after the fall.
To be calm by then, the pool would have to fail payments that it can prove in time. We chose to pay them.
