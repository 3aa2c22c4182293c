# A credit that is cut for load, and not for a slow log

## The problem

The leader cut every stream's share when a block took over 425 ms from its close to its proof. A disk that takes 0.4 s to sync makes every block that late, however small.
So [the share fell, and payments were refused](a-window-of-jobs.md#with-a-credit-that-binds) while the replicas were half idle.

What should hold: behind a delay that load does not cause, the ledger stays busy and its own queue stays short. And whichever stage is really full, its queue is bounded.

## The rule

1. **The time until a block is stored is excused, up to 1 s.** The 425 ms then bound the queue for judging, and 1.4 s bound the whole way.
2. **A late block cuts the share to what the queue held:** the mean of itself and the blocks ahead of it. Behind a slow log closes come in threes, one large block and two small ones.
   A small one that waited behind the large one used to cut the share to its own size, in one trace from 1,101 to 251 kB.

## What each part gave

`overload country` in `lab/sim`, whose credit is now scaled and so binds. Each cell is the refusals of payments, the spike's p99 in seconds, and what payers got in the worst 10 s. One run each.

| Rule | Lags | All four troubles | The same, seed 1 | Seed 2 |
|---|---|---|---|---|
| Before | 432,250; 7.0; 82% | 4,750; 3.1; 89% | 30,000; 3.3; 91% | 46,000; 3.8; 81% |
| The mean alone | 403,750; 9.6; 80% | | | |
| The excuse alone | 0; 2.4; 88% | 0; 2.8; 83% | 0; 2.8; 86% | |
| The excuse, and the queue's largest block | 0; 2.6; 82% | 0; 2.7; 86% | 0; 2.7; 86% | |
| **Both, as landed** | 0; 2.4; 85% | 0; 2.8; 85% | 0; 2.6; 90% | 0; 2.5; 91% |

The excuse is the gain. Payers' share of the worst 10 s did not clearly move.
The mean shows in the model of `tests/rules/credits.rs`. Behind a delay of 0.8 s, a ledger of 1 MB/s worked 94.8% of the time without it, and 97.8% with it.
To let the share also grow by the mean was worse: gateways waited 260 ms for credit after a stall of 3 s, and not 135.

## What it costs

**A log that is really full now queues for 1.4 s, and not 0.43 s,** at the same rate (the same model, 10 to 100 MB/s). The leader sees only how long a write took, and a full log looks like a slow one.
Where the replicas' links are narrow, payers got 158% of the limit at twice the limit, and 144% before. At four times they got 94%, and nothing before; with the excuse alone it was 30%, so these runs scatter widely. None became calm.

Two ways to tell the two apart were thought through and not built. The least recent delay, as in BBR, rises with a standing queue unless the log is drained now and then.
The gaps between proofs give a rate that is too high whenever proofs come together, and the queue then has no bound.

## What is not met

- **It has one more figure,** the second that is excused. It is half of `STALL`.
- **The replicas still idle behind a slow disk,** at 41 to 78% busy, while claims are refused. Only three blocks may await a proof, and they come unevenly.
- **A delay of over 1.4 s still takes the credit away.** So does a slow link's round trip after the block is stored, which counts as judging.
- **At ten times narrow replicas' limit payers get 56%,** and 55% with the scaled credit before. That was not worked on.
