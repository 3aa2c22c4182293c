# How much the leader takes

## The problem

Offered twice what it can take, the ledger must keep 90% of its rate, and what it takes must not expire while it
waits. A bound on the leader's own queue is not enough, because the slowest step may be a follower's disk, a link or
a majority's ledgers. So the leader bounds everything between admission and a block proof. That one loop passes
through all of them, and needs no figure for the machine's speed.

## What we tried

The real `Admission` against a model ledger of fixed speed that is offered twice that speed for 120 s
(`offer_twice_the_capacity` among the replica's tests in release 0.1.0). Each cell is the share of the time that the ledger
worked, and the longest wait for a block proof.

| Rule | 1 MB/s | 10 MB/s | 50 MB/s | 200 MB/s | 300 MB/s |
|---|---|---|---|---|---|
| 128 MiB unattested, none older than 2.25 s (29e742c) | 97%, 4.5 s | 97%, 4.5 s | 100%, 2.7 s | **89.5%**, 0.7 s | **74%**, 0.7 s |
| 80 MB a block, two blocks unattested, the same age (9273673) | 97%, 4.5 s | 97%, 4.5 s | 97%, 3.2 s | 100%, 0.9 s | 100%, 0.7 s |
| The same without the age | 100%, **60 s** | 100%, **16 s** | 100%, 3.3 s | 100%, 0.9 s | 100%, 0.7 s |

**One window was a wrong guess.** We sized it for two blocks, and expected two blocks to share it. But room comes
back a whole block at a time. One block took most of the window, the next was nearly empty, and the ledger idled
through it. The cap on each block makes them share.

**Bytes alone fit one machine.** On a slow one the same bytes outlast a transaction's 15 s. The limit on age costs
3% of the rate there. We kept both limits.

The model has no network and no cost for a refusal. [older-figures.md](older-figures.md) has the real figure.
