# limit-1: at its limit, the ledger refuses more and answers later than that of 0.4.0

**Open. There was no time to trace it.** A model found it as it [measured 0.5.0](../../docs/performance.md#the-ledger).

It shows at about 226,000 transactions a second, which takes a whole quiet machine, and only beside a run of 0.4.0 on the same one. No test was made, since we had six cores of a busy machine.
