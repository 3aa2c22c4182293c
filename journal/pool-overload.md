# Payrolls, surges, and more than a dispatcher can take

All runs are on one quiet 32-core machine.

## Payrolls: the generator took the servers' cores

In `payrolls.toml` 80,000 recipients claim within a second, and bystanders waited up to 1.5 s. [We had suspected](honest-benchmark.md) the checks that gateways
ask for before "accepted". We read every thread's CPU and every stage's mean time twice a second.

The checks are not the cause. They come at 22.0 to 22.5 s, when provers take 7 to 10 cores, and payments tapped at 22.5 s are back to normal. The slow ones were tapped at 21.0 to 22.0 s.
No server thread was then over 70% busy, but the generator took 17 to 19 cores to build the claims, and the machine was full.

| Generator's threads for phones | Its worst lateness | Bystanders' p99 in the worst half second | In the worst 10 s |
|---|---|---|---|
| The default, four runs | 185 to 284 ms | 900 to 1,460 ms | 1,272 ms in the worst |
| 20 | 99 ms | 933 | 745 |
| 12, which stretches the rush | 542 ms | 666 | 552 |

To give the servers the cores that they would have on machines of their own, we put the generator's threads in Linux's idle class and changed nothing else. In three runs (407c0c0) the
worst 10 s had a p99 of **677, 572 and 561 ms**, where calm is about 515, and the worst half second 825, 676 and 631. Those runs are invalid by the benchmark's rule, since the generator was up to 566 ms late.
So we changed nothing in the pool, and this workload needs its generator on other machines. We have not run it so.

What remains is probably a wave: claims fill every free slot within 50 ms, and few come free for a proof's time after that. Keeping slots from claims would shorten it, and was not built.

The checks did turn out to be the main cause, once each process had cores of its own: see [payrolls.md](payrolls.md).

## The surge

`surge.toml --until 330 --set give_up_s=90` (042021c) had a p99 of 58.9 s and wasted 0.09% of its proofs, and its worst 10 s used 98.4% of the slots.
We changed nothing for this. Counted by commits and not by proofs, some windows of 5 s show 91 to 93% and their neighbours 104 to 108%, while blocks stretch
to a second. That may be the 93.9% of an earlier run.

## Beyond a dispatcher's core

The queue and its tickets guard the slots. Nothing guarded the dispatcher itself: what it could not read piled up in the gateway's outbox, unseen, and was proved ever later.

| Option | Verdict |
|---|---|
| Let the dispatcher refuse | Not built. Reading and refusing a job costs it much of what serving one does |
| A window of bytes on each link | Not built. The right size depends on the number of gateways |
| **Refuse new jobs while a ping has waited 0.5 s behind the others** | Built. Jobs that have moved or waited still pass, since they may have been promised |

Our first version made gateways leave dispatchers: one that was being spared answered quickly, and the other looked slow beside it. In virtual time, offered twice
the intake of two dispatchers, there were 6 resets and 42% of the jobs were proved. Now an overloaded dispatcher is no standard, and with the provers evenly spread 58% are proved within 1.2 s with no reset.
If one dispatcher has all the provers as the flood begins, it is still left once: 48% are proved, within 2.9 s.

On real processes: `pool_load --gateways 3 --slots 64 --seconds 8`, with a prover for every 200 jobs a second, one run each (407c0c0, whose dispatchers did not nap).

| Dispatchers | Offered a second | Proved | p99 in the pool | A dispatcher's CPU for each job it serves |
|---|---|---|---|---|
| 1 | 60,000 | All | 222 ms | 10 µs |
| 1 | 110,000 | 99.7% | 734 ms | 8.6 µs: its core is full |
| 1 | 200,000 | 87,000 to 166,000 in each second after the first, and the rest refused | 990 ms | |
| 2 | 150,000 | All | 253 ms | 8.9 µs |
| 3 | 200,000 | All | 269 ms | 11 µs |

A timer proof takes 100 µs, so 300,000 a second needs 30 cores of provers and does not fit on one machine. By these figures it needs four or five dispatchers if provers have 64 slots.
Provers of 4 slots share fewer writes, and at the evening peak a job costs five times as much.
