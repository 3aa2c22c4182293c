# An overload in which every proof came late

**Problem.** `triple-peak` with `give_up_s=8`, on a machine short of CPU, fell to a third of its goodput and wasted 46% of its
proofs. In a lasting overload a first-come queue is as long as its callers' patience, so the pool starts every job at the
last moment that it may. It kept back a fixed 300 ms and one block interval for the commit. Once a commit took longer,
most proofs were late.

We reproduced it in virtual time (`tally_sim::overload`): 40 taps a second on a pool of 20 proofs a second, each giving up after
8 s. The table counts commits in the last 10 of 35 s, in which the pool made 197 to 200 proofs. Each cell is one deterministic run.

| Every replica's disk, every gateway's link (one way) | Fixed margin | Measured from proof to block | That, and late jobs count (chosen) |
|---|---|---|---|
| Calm | 200 | 200 | 200 |
| 200 ms, none | 175 | not run | 197 |
| 400 ms, none | 113 | not run | 200 |
| 800 ms, none | 54 | 204 | 204 |
| 1,500 ms, none | 39 | not run | 184 |
| None, 150 ms | 3 | 176 | 199 |
| None, 300 ms | 0 | 0 | 187 |
| 400 ms, 200 ms | 0 | 200 | 197 |

The gateway keeps the margin, since it alone sees both the proof and the block. It smooths each block's mean time from proof to
receipt as a round trip is smoothed, and takes what exceeds the pool's own 300 ms off the time that it gives the pool. So a calm
network is unchanged.

Measuring commits alone is not enough, as the middle column shows: when every proof is late there is nothing to measure, and the time
that a job spends on the way to the pool and back is never seen. So a job that runs out of time after the pool took it counts
as having needed the whole present allowance, which raises it.

The pool always gets half of a job's time. Otherwise a figure from an outage could refuse every job, and none would correct it.

| Option not built | Why |
|---|---|
| Serve the newest job first in an overload | Whoever waited longest would starve, and a quoted wait would mean nothing |
| Keep back a fixed part of every job's time | A payment with 2 minutes of patience would lose 30 s or more of it on a calm ledger |

## A guess that did not hold

We also suspected that starved provers pass their leases, so that every job is proved twice. With a temporary edit we delayed their
answers in the same overload, on 16 slots and 120 taps a second. Waste stayed under a fifth:

| Added to a prover's answers | Proofs | Commits | The slots could have made |
|---|---|---|---|
| Nothing | 795 | 787 | 800 |
| 500 ms | 224 | 208 | 229 |
| 0 to 1.5 s | 167 | 155 | 168 |
| 600 ms, from just before the count | 192 | 157 | 200 |
| 0.5 to 2 s, on a fifth of them | 256 | 214 | 356 |
| 1 to 3 s, on a twentieth | 222 | 203 | 533 |

The last two rows show another cost, which we left: one job past its lease idles all of its prover's slots until that job is
answered, even if the prover answers others meanwhile. We do not know that real provers are late on single jobs.

The real run that showed the fault has not been repeated with this change.
