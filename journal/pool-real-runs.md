# The pool on real processes, against its simulation

Everything about the pool was tuned in `tally pool-sim`. These are its first runs with `tally bench`, on
one 32-core machine with timer proofs. Unless a run is called quiet, the machine was also compiling.

## How closely the simulation matches

`surge.toml` at full size, with the same seed and so the same 3,989,878 taps. The first real run is not
valid: its generator was over 100 ms late in 20 of 600 seconds.

| | Simulated, 21e2f1f | Real, 21e2f1f | Simulated, 9d51ac0 | Real and quiet, 9d51ac0 |
|---|---|---|---|---|
| p99 of all taps | 56.5 s | 57.0 s | 56.6 s | 55.8 s |
| Worst 10 s, ordinary p99 | 58.1 s | 59.0 s | 58.1 s | 58.4 s |
| Mean wait, patient | 13.76 s | 14.11 s | 13.78 s | 13.61 s |
| Mean wait, impatient | 13.78 s | 14.19 s | 13.80 s | 13.68 s |
| Claim lag p99 | 175 s | 179 s | 175 s | 175 s |
| Waste | 0.14% | 0.007% | 0.03% | 0.02% |
| Lowest slot use | 97.3% | 95.5% | 97.3% | 96.2% |
| Provers serving | 647 | 647 | 647 | 648 |
| First new prover | 186 s | 183 s | 186 s | 183 s |
| Ordinary p99 under 1 s from | 260 s | **344 s** | 260 s | 259 s |
| Refusals | 6.5 million | 7.6 million | 6.5 million | 7.4 million |

The second is valid, and its waits and pool size are within 2% of the simulation's. We did not look for
the cause of the extra refusals. Both audits were clean, and every tap and claim finished.

A third, at d88dda7 and quiet, came after bulk claims got their own line ([pool-admission.md](pool-admission.md)). The busiest merchant's
claim lag p99 fell from 203 s to 1.5 s. The p99 of all taps was 56.0 s, the phones' claim lag 178 s, and the lowest slot use 98.4%.

## What the simulation hid

**A payment waited for its own wallet's claim.** Our model of a wallet let a payment replace a waiting
claim. The real wallet did so only when the claim held a ticket. After the surge, claims stand 8 s in the
queue, so the ordinary p99 stayed near 7 s for 80 s after the median had recovered.

| Option | Verdict |
|---|---|
| A shorter queue for claims | Not built. It trades the wait for more returns, when returns are already the main load |
| The wallet replaces the claim at once | Not built. In an idle pool the claim is already being proved, wins the nonce, and costs the payment a rebuild |
| The wallet replaces it after 1 s, and the pool proves both | Simulated, with no delay: waste 0.14% |
| The same, and the dispatcher drops the queued claim | Built (ab371a4). Simulated waste 0.03% |

Dropping it also keeps the claim from taking the nonce that the payment's ticket is bound to.

**Slot use had no margin.** It was 96.2% while the pool grew, of which about 2 points were the round trip
between two jobs and 1 was commits trailing the provers that join. Seals also drift a little past 250 ms,
so every few minutes a 10 s window has 39 blocks and loses 2.5 points. The two together would miss 95%.
A prover now holds a spare job while the queue is long (9d51ac0), and the growing pool reached 97.7%
or more in the next run. In the quiet run a short window did fall in the growth, at 96.2%.
A job from a short queue is never a spare, because it would wait for one
prover's slots instead of anyone's. Six small runs to compare the two versions directly were starved of
CPU and showed nothing.

Two more are in `pool-admission.md` and `scaler.md`: both need a stall, and the simulation has none.

**Impatient phones do hammer.** We doubted the exact tie. They send a payment 14.9 times against 1.5,
and 58 times against 3 at the worst of the surge, for a mean wait of 14.19 s against 14.11 s.

## The other workloads

One run each, all valid and with clean audits.

| Run | Simulated | Real |
|---|---|---|
| `expected-surge.toml` (ab371a4) | Worst 10 s 0.80 s, 522 provers | 0.86 s, 523 provers |
| `surge.toml`, `give_up_s = 15` (9d51ac0) | Slots at least 97.1% used | At least 96.1% from 70 to 290 s |
| `prover-churn.toml` (9d51ac0) | Not run | 15,294 transactions/s, p99 811 ms, p99.9 1,037 ms, all paid |
| `real-work.toml` (9d51ac0) | Not run | p99 753 ms, 193 ms of CPU a proof, all paid |

With `give_up_s = 15` the summary's lowest window is 93.2%, from 290 to 300 s. The backlog ended at 297 s,
and the 7 s before were at 98.2%. The summary counts that window because a few tickets were still out.

| Later runs | d88dda7 | de9decd |
|---|---|---|
| `surge.toml`: p99 of all taps, and lowest slot use | 56.0 s, 98.4% | 56.3 s, 96.9%; 56.2 s, 96.3% |
| The same with `give_up_s = 15`: lowest slot use | 95.0%, **invalid** with 9 late seconds | 98.7% |
| `expected-surge.toml`: worst 10 s, and provers | 799 ms, 518 | 781 ms, 516 |
| `prover-churn.toml`: p99 and p99.9 | 785, 1,017 ms | 780, 1,012 ms |
| `real-work.toml`: CPU a proof, and p99 | 210, 765 ms | 227, 792 ms |

A surge at fdf2007 was invalid, with 27 late seconds: 56.6 s, and slots at 90.7%. The pool's code is the same in all three commits.

## Runs that measured nothing

We first ran the three surges at a tenth of the size, at low priority beside builds, with a load average
near 280. The generator was up to 5 s late, and with `give_up_s = 15` the audit counted 133 unresolved
payments, whose limit has 5 s of grace. The full-size run counted none. They were still worth having:
the two faults that need a stall came from runs like these.
