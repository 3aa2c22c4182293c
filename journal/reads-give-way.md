# Reads give way to votes and blocks

## How we knew

In [the country's spike](country-with-a-gate.md) each replica's threads waited 6 cores' worth for a core while they ran 4. We had no figures by thread, so we wrote `lab/waits-by-thread`, and read a later run's samples by replica.

**A busy replica answered reads on the threads that carry its votes.** Sessions ran on the home thread, and moved to the four threads of the log whenever home was crowded.
In the spike of that later run, the two replicas with 100,000 to 130,000 reads a second were crowded in most seconds. From a close to its slices they took 51 to 115 ms, against 29 to 58 in the spike that mirrors served.
Waiting for a core counts as being busy, so a host that withholds cores makes a replica crowded too.

**Most of the waiting is not a delay.** An idle worker of the ledger calls `sched_yield` up to 32 times before it sleeps, and each call counts as a wait for another thread's whole turn.
We replaced that call by a preloaded one that does nothing. These are four runs in turn of `bench-ledger` at 10,000 a second, on four cores of an overloaded machine:

| | The ledger's threads ran, cores | Waited | Judging after the close, ms |
|---|---|---|---|
| As it is | 0.25 and 0.29 | 3.21 and 3.61 | 7 / 39 and 6 / 39 |
| With no yield | 0.20 and 0.20 | 0.93 and 0.84 | 9 / 50 and 6 / 43 |

We had guessed that a worker which has yielded is late for the next step. It made no difference, so rayon stays as it is.

## The changes

| Change | Why this way |
|---|---|
| A replica's sessions run on [doors](doors-that-wake.md), as a gateway's do | It removed a special case, and no read ever runs on the log's threads |
| Home, the doors and the readers are 10 steps nicer | They get a ninth of a contested core. With `SCHED_IDLE`, which we did not try, any other busy program would starve them, and gateways' probes with them |
| The machine's timer skips the pacer while a reader holds it | It holds the replica's lock, and that reader may now wait long for a core |
| Gateways send the leader no reads, if a majority can do without its neighbours | See below |

## What they gain

`workloads/crowded-replicas.toml` puts five replicas on six threads, with 20,000 taps and 200,000 reads a second. The programs ran in turn. Only the last run of the old one was valid, and every audit was clean.

| | Real wallets' p50 / p99, ms | µs for which the log's threads wait for a turn |
|---|---|---|
| Before | 514 / 752, 455 / 627, 462 / 630 | 788, 483, 395 |
| All changes | 472 / 652, 465 / 629, 443 / 605 | 508, 420, 384 |

**That is no clear gain.** The first pair ran on a noisy host. Each replica had only 40,000 reads a second, so home was hardly ever crowded: the log's threads ran 1.65 cores before and 1.63 after.
The run shows that the changes cost nothing there, with 155 to 159 µs a transaction against 154 to 158, and no failed read. Only a fleet has the case that they are for.

A profile of reads was flat. Copying was its largest entry, at about a seventeenth of those threads' samples, and we changed nothing.

## Sparing the leader

We first spared it whenever any other near replica served. In the simulated flight from the mirrors, three replicas share a zone and have narrow links. The p99 rose from 0.59 s to 2.38, since both followers' links were full, and every commit needs one of them.
So it is spared only if the other serving replicas are a majority without those that take its reads. That holds for two replicas in a region of three, and not while a region is gone.

We also first kept feeds off the leader while its neighbour was slow. The fleet's samples showed what that would cost: with replica 0 starved, the leader sent slices 8 ms after a close, and the next region after 34, from 15 ms away. A feed is cheap, so it may go to the leader.

## Feeds

| Was | Now |
|---|---|
| After late slices, a feed went to the next replica by delay after its own. For half of a region's gateways that was a far one, though a near one was well | It tries the others from the nearest |
| It then stayed for 16 s, however far | It returns to its zone after 2 s, and after twice as long each time |
| One slow probe every 2 s sent it to another region within 4 s | It leaves its zone only if the probes stay slow, or slices are late |

Shortening every stay, and not only those abroad, failed the simulation of a gateway whose links all turn slow. Each row has a test of the gateway's machine, and none has run on a fleet.

## Gateways that flapped

A gateway sent its wallets away once it added 50 ms more than twice the median's delay. Gateway 15 had lost half of its cores and added 50 to 99 ms, with receipts after about 490 ms. It refused up to 17,000 calls a second, looked well without them, and began again.
A phone that is sent away loses a round trip of 50 to 200 ms, so the margin is now 100 ms. Of that run's 5,643 readings of a gateway's delay, 153 were over 54 ms and 27 over 104.
A link that loses a fifth of its packets then no longer counted as slow, so losses count double, which leaves their threshold where it was.

## The lower priority was taken out

The script of crush-3 gives three replicas a quarter of one core between them. Its load first reads 1,000 accounts from the idle network, and that now ended with "no replica has answered in time".
We ran it four times side by side. Both runs as built failed in their set-up. Both runs that began at nice 19, where no thread can be lowered further, got through it.
So on a starved replica the priority starved reads even with no payment to serve, and no run had shown a gain from it. It is kept as [a patch](reads-give-way.patch), with its test. Reads still have threads of their own, and the leader is still spared.

We had put the same message, seen once before, down to a busy machine. Both of the country's runs with [a window](country-with-a-window.md) and [more gateways](country-with-room.md) had the priority.
