# Finding a payment by its id, and tracing a slow one

Support could not answer "where is my payment?". The live page read whole blocks from the newest back, and gave up after 200,000 transactions, which is 13 s of the peak.

## The index

| Option | Worked out for 20 billion payments in 30 days | Verdict |
|---|---|---|
| Put the block's height in the id | Nothing to store | A wallet shows the id before it commits, and old wallets' ids must work too |
| Walk the payer's account | Nothing to store | It needs the account. `tally account` does this |
| A filter for each block | 20 million filters to read | Not built |
| More rows in the mailbox index | 16 bytes a row, for good, and every mailbox read searches larger files | Not built |
| Sorted files of 8 million rows, never merged | About 7,000 reads for one search | Not built |
| The mailbox index's code with rows of 8 bytes, kept for 31 days | 430 GB, and a few hundred files of three reads each | Chosen |

A row has 40 bits of the id and 24 of the height. The replica answers with heights alone, and the asker checks each block against its proof. So a wrong row costs one block's download, and the index needs no trust but for "not found".
The rows come from the trees that a block already has, on the archive's writing thread. Merges have a thread of their own.

[Two benchmarks](../crates/ledger/archive/src/ids/timing.rs) ran once, on a virtual EPYC that was busy with builds. With 42 million rows, a row took 173 ns to write and 126 ns to merge, so 270,000 rows a second take under a tenth of a core. Larger files add a few merges.
With an empty page cache, a search of 400 files of a million rows took 113 ms, and at most 145. A month's files are about as many but far larger, which adds one read to each. A real month was not built: a try with 500 million rows was stopped after 300 s.
The writing thread's queue holds 16 blocks, so a disk that falls behind would reach the payment's path sooner than before.

## Traces

Carrying a trace's context through the dispatcher and the prover would add bytes to every job. A gateway already has three of the stages for each transaction, so it makes the spans afterwards, and only for those that it picks.
The price is that the pool's queue and the proof are one span. The test collects the spans with a server of its own. No real collector and no Grafana was at hand: the dashboard's 19 queries pass `promtool`, and a test checks that nodes export each metric in it.

I first made the test wait for `stuck_seconds`. It stayed 0 for 20 s while one payment waited for a pool with no prover. A lone payment counts as stuck since 03202ef9.
