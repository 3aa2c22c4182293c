# A window of jobs, in place of a guessed rate

## The problem

In [the country's spike](country-with-a-gate.md) a slow leader lengthened the ledger's way. Each of 54 gates took that for its own queue, cut its rate, saw less complete, and took that for the ledger's capacity.
Commits swung between 45,000 and 150,000 a second, and 18.5% of the taps went unpaid.

`overload country lags hands-over slows stalls` plays that in `lab/sim`. Nine gateways stand for 54, in three regions, and the replicas are 95% busy with 100,000 taps a second and their claims.
One trouble comes every 5 s: disks that take 0.4 s, a change of leader, a third of the cores gone, or a stall of 1 s. With none, the p99 is 0.81 s.
With them, the old gate paid 0 to 180,000 a second and refused up to 170,000, also in seconds in which the replicas had cores to spare.

## The design

`jobs/admission.rs` counts the jobs under way, and how long the last so many took to come. That one age covers every stage, so the pool's ping and the list of batches are no longer read.
Once it has been late for 0.3 s, `gate/window.rs` lets a job in while fewer are under way than its window holds.

| Kind | Its window holds | At the rate |
|---|---|---|
| Claims, bulk | The usual way, less what waits in the pool's queue | Of the last second |
| Retries | 0.15 s more | The recent best |
| Proved transactions | 1 s more | The same |
| Payments | The same, and 2 s of work that an overload uses up | The same |

A full window is work that the narrow stage has before it, so no number of gateways can close below it, while the way is shorter than the window.
**It is not stable without that condition.** A window that is a rate times a time shrinks behind any longer way, just as the old rate did. For payments that takes a way of 1.6 s, or 3.6 s at first, and the best rate halves only in 6 s.
For claims it takes little, which is wanted while payments are slow. A way that stays long is learnt, so that claims are not kept out for good.

The leader's credit was the other lead. It sees neither a narrow dispatcher nor a narrow link to the log, so the gateway would have needed its own measure as well. That design was not built.

## What each step gave

Seed 0, one run each. Each cell is what payers got in the worst 10 s, and the spike's p99 in seconds. A wait of 2 s at the end of those 10 s costs 20% by itself, though every tap is paid.

| Gate | [Phones ask before they copy](ask-before-copying.md) | All four troubles | Lags | Slows, stalls | Hands over, stalls |
|---|---|---|---|---|---|
| The rate | No | 69%; never | 62%; never | 75%; never | Not run |
| A window of 2 s | No | **63%; 13.0** | 63%; 8.5 | 63%; 15.0 | 76%; 9.7 |
| Jobs at the ledger are counted exactly | No | 85%; 9.0 | 76%; never | 76%; 14.7 | 76%; 11.8 |
| The same | Yes | 88%; 5.1 | 81%; 3.4 | 81%; 3.7 | 79%; 3.1 |
| The best rate fades in 6 s, not 2. Claims follow the last second | Yes | 85%; 3.2 | 81%; 2.6 | 84%; 3.6 | 79%; 3.3 |
| The pool's queue takes claims' room. A second is excused | Yes | 92%; 4.0 | 82%; 2.6 | 77%; 3.3 | 79%; 3.5 |
| **As landed** | Yes | 85%; 2.9 | 82%; 2.6 | 76%; 3.3 | 81%; 3.2 |
| The same gate | No | 75%; 12.6 | 74%; 14.2 | 72%; never | 76%; 5.0 |

**Only as landed was no payment refused,** in any of the four. The old gate with the new phones also got about 84%, so the window's own gain is in refusals and unpaid taps, and not in that share.
The last row shows that wallets which copy every late payment still undo the gain.

## The table of overload

As landed, with a tenth of the phones cold and deadlines of 8 s. Each cell is the share of the limit that was paid, and the time until calm, for which 13 s are allowed.

| Narrow stage | 2 times | 4 times | 10 times |
|---|---|---|---|
| The pool | 102%; 7 s | 101%; 7 s, with old wallets too | 102%; 7 s |
| Dispatchers | 158%; **never** | 178%; **14 s** | 182%; **never** |
| The same, with the rate | 176%; never | 176%; never | 184%; never |
| Replicas' cores | 105%; 1 s | 117%; **16 s** | **42%**; 2 s |
| The same, with the rate | 117%; 16 s | 114%; 0 s | 78%; 1 s |
| Replicas' links | 120%; **never** | 100%; **never** | **54%; never** |

The rate's rows had the old phones. A second here has about 25 taps, so one slow tap ends its calm. No row was played on processes.
The script of crush-3, cut to four cores and with an unoptimised build, gave no result: its generator ended with "no replica has answered in time", which was not traced.

## With a credit that binds

The simulation did not scale the leader's credit, so it never bound in the runs above. Once it was scaled, which is truer, the gate as landed gave:

| | All four troubles | Lags | Slows, stalls | Hands over, stalls |
|---|---|---|---|---|
| Paid; p99 | 89%; 3.1 | 82%; 7.0 | 81%; 2.7 | 84%; 3.0 |
| Refusals of payments | **4,750** | **432,250** | None | None |

Narrow replicas' cores then paid 130, 127 and 55%, and were calm after 6, 1 and 1 s.
**So the credit closes too far behind a way that is only long.** With slow disks the replicas were 31 to 57% busy in half of the seconds read, while payments waited and were refused. By `rules/admission.rs`, any block that takes over 425 ms to its proof cuts the share, whatever its size.
That made the country's test fail, rightly, until [the credit was mended](credit-and-delay.md).

## Wrong guesses

- **We took the credit for scaled.** Each new term reset the scale. Only a run that was the same to the last digit without it showed that.
- **A longer queue is harmless.** The first window was worse than the rate. Payments that waited 2 s were copied, and the ledger judged two for each.
- **A batch has left the ledger when its last job has ended.** A copy ends when its original commits, blocks earlier. So the more copies there were, the faster the ledger looked. The old gate counted so too.
- **The pool's queue does not matter behind a narrow ledger.** The pool is only a fifth wider. Returning claims filled it, went uncounted, and reached the ledger at the pool's rate.
- **Lateness that does not fall is distance.** The oldest job grows older while a queue drains. Now it is a block's quickest job that must stay as late.
- **A window a quarter above the last second's rate would only smooth it.** It made a real queue look like a long way.

## What is not met

- **A stall still costs more than its length.** After 1 s, a backlog of payments and claims goes into three large blocks, and the p99 is 3 s. Claims are not refused during the stall, and payments do not pass them in the queue for the credit.
- **A flood still gets its first second and a half.** At ten times narrow replicas' limit that was 20,000 jobs, which expired in blocks of seconds. Payers got 42%, **where the old gate got 78%.**
  Closing at once when 3.5 s of work is under way gave 65% in one run. It was left out, since it may also refuse a burst at an idle network.
- **It is no shorter.** The rate's 13 constants became 10, and the servers' source grew by about 70 lines.
- **The gateway's own cores are still metered as [before](gate.md),** with gate-1, 2 and 3. `reads/window.rs`, `reads/pace.rs` and `backlog.rs` stay: they pace reads and put off voids, which the window does not see.
