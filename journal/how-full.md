# Saying how full each role is

## The problem

`tally status` said only "Payments work" while the pool went from 46% to 100% busy. Its first warning was a queue, which is too late when a prover takes three minutes to join.

## Where the figure is made

| Option | Verdict |
|---|---|
| Rates of counters, taken by each reader | No. `tally status` would have to wait between two looks, and the page and the alert would each repeat the formula |
| The load against a table of capacities | No. It is wrong on any other machine, and for any other mix of calls |
| The gate's refusals | They come only at the limit. The verdict does say when a gateway refuses |
| **Each node reports what it uses and has of each limit, as a mean of 10 s** | Chosen. A reader only divides, and takes the fullest node or the sum of the slots |

## What counts as full

- **Cores.** The process's CPU against its cores, its quota, or what it uses plus the idle time, whichever is least. On a busy machine that would call a sleeping process full, so it counts as no fuller than its threads are runnable.
  The first version summed their waits. With the machine's load at 120, replicas then read 82% at 100 taps a second and 61% at 1,400, since many threads wake and wait together. Now the busiest thread bounds it too.
- **One thread.** Only the home thread counts by itself. A checkpoint's or a backup's thread is rightly busy for long, and is no limit on payments.
- **Judging** is wall time, with the early judging before a block's close. `apply_seconds` leaves that out.
- **Disks** are shown, but stay out of the verdict. They fill with time and not with load, and have their alert.

## Ramps to each stage's limit

`lab/ramp-to-limit` holds each rate for 14 s, and reads `tally status` at its end. Each table is one run of a dev build on four cores of a machine whose load was about 100.
A narrow server had one core, of which a busy loop took a fixed part of every 4 ms. Claims come on top of the taps, except in the first. `inf` means that over 1% were never paid.

| Narrow stage | Its limit, in taps/s | Its figure there | First warning | Named first there |
|---|---|---|---|---|
| Provers | 160 | 100% | At 88% of the limit | Yes |
| Gateway | 2,400 | 100% | At 25% | Yes |
| Dispatcher | 2,800 | 94 to 100% | At 7% | Yes, but not beyond it until the fix below |
| Replicas | Unclear: p99 passed 1 s from 2,400, but 3,600 were paid | 99 to 100% | At 600 | Yes |

**The pool's figure is in step with the load, and a server's is not.** A server takes larger batches as it gets busier, so it reads 90% with half of its throughput still to come, which it then pays for in waits.
The busy loop makes this worse: every wake waits up to 3.6 ms, and an idle dev replica already takes 0.13 of a core. So the warning errs early, and far too early on a sliver of a core.
With all three replicas on one whole core, they read 20% at 600 taps a second, 36% at 2,000 and 74% at 4,400, where the pool of that run rightly came first with 91%.
Four cores could not load a server that had a whole one to its limit. That ramp, a real quota, and a full port are still to do. The quota has only a unit test.

**32 slots**

| Taps/s | Paid/s | p99 ms | provers | gateways | dispatchers | replicas | Fullest |
|---|---|---|---|---|---|---|---|
| 40 | 39 | 343 | 25% | 13% | 10% | 12% | 8.0 of 32 slots |
| 80 | 77 | 343 | 50% | 16% | 12% | 12% | 15.8 of 32 slots |
| 120 | 124 | 343 | 78% | 13% | 9% | 9% | 25.1 of 32 slots |
| 140 | 134 | 388 | 86% | 20% | 15% | 14% | 27.4 of 32 slots |
| 160 | 159 | 1141 | 100% | 20% | 16% | 14% | 32.0 of 32 slots |
| 200 | 159 | 4824 | 100% | 26% | 20% | 17% | 32.0 of 32 slots |

[The live page](how-full.png) shows the step of 140.

**One gateway on a fifth of a core**

| Taps/s | Paid/s | p99 ms | provers | gateways | dispatchers | replicas | Fullest |
|---|---|---|---|---|---|---|---|
| 200 | 198 | 370 | 2% | 66% | 14% | 11% | gateway-0: its main thread |
| 600 | 606 | 559 | 6% | 82% | 21% | 15% | gateway-0: its main thread |
| 1200 | 1212 | 475 | 12% | 87% | 25% | 16% | gateway-0: its main thread |
| 1800 | 1810 | 702 | 18% | 94% | 27% | 17% | gateway-0: its main thread |
| 2400 | 2352 | 1258 | 23% | 100% | 23% | 17% | gateway-0: its main thread |
| 3000 | 2442 | 5582 | 16% | 99% | 20% | 16% | gateway-0: its main thread |
| 3600 | 2636 | inf | 13% | 100% | 21% | 17% | gateway-0: 0.26 of 0.26 cores |

**One dispatcher on a tenth of a core**

| Taps/s | Paid/s | p99 ms | provers | gateways | dispatchers | replicas | Fullest |
|---|---|---|---|---|---|---|---|
| 200 | 197 | 360 | 4% | 23% | 72% | 13% | dispatcher-0: its main thread |
| 600 | 606 | 379 | 12% | 35% | 71% | 15% | dispatcher-0: its main thread |
| 1200 | 1196 | 455 | 26% | 47% | 88% | 19% | dispatcher-0: its main thread |
| 2000 | 1982 | 762 | 47% | 54% | 98% | 17% | dispatcher-0: its main thread |
| 2800 | 2728 | 987 | 61% | 71% | 94% | 21% | dispatcher-0: its main thread |
| 3600 | 2828 | inf | 100% | 67% | 100% | 21% | 2048.0 of 2048 slots |
| 4400 | 2601 | inf | 100% | 80% | 99% | 34% | 2048.0 of 2048 slots |

The last two rows named the wrong role. A slot counts as busy until the dispatcher has read its answer, so a full dispatcher fills the pool too, and more provers would not help.
A dispatcher at 95% now comes before the provers, whose advice then points to it. That has a unit test, and the ramp was not repeated.

**Three replicas on half of one core**

| Taps/s | Paid/s | p99 ms | provers | gateways | dispatchers | replicas | Fullest |
|---|---|---|---|---|---|---|---|
| 200 | 210 | 1276 | 2% | 20% | 11% | 44% | replica-1: 0.17 of 0.40 cores |
| 600 | 606 | 780 | 6% | 34% | 19% | 75% | replica-0: 0.17 of 0.22 cores |
| 1200 | 1172 | 897 | 10% | 52% | 29% | 95% | replica-1: 0.21 of 0.22 cores |
| 1800 | 1748 | 893 | 16% | 57% | 31% | 92% | replica-1: 0.22 of 0.24 cores |
| 2400 | 2188 | inf | 12% | 62% | 32% | 100% | replica-1: 0.20 of 0.20 cores |
| 3000 | 3208 | 2488 | 18% | 65% | 36% | 99% | replica-1: 0.19 of 0.19 cores |
| 3600 | 3588 | 1196 | 21% | 72% | 38% | 100% | replica-0: 0.19 of 0.20 cores |

This run was noisy, and the generator was late in 23 of its seconds. The audits of the gateway's and the dispatcher's runs counted 37 and 3 `unresolved_payments`, and no other violation.

## A slow prover

A dispatcher keeps a running mean of each prover's proofs, and a set of those above twice the usual 200 ms and the round trip. A proof costs one look-up in each, and a status reads five names, whatever the pool's size.
Comparing provers with each other, as we do for replicas, fails here: in a small pool each dispatcher has one. The usual time is known, since `tally init` sets the work by it.

With real proofs, a prover that lost three quarters of its core was named after 3 s, and no longer 1 s after it had the core back. One that gets no jobs is not named. The cost with 32,000 provers was not measured.
