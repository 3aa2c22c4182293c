# The archive and its mailbox index

## The problem

Blocks are kept for good, and three questions must be cheap on any of them: a transaction's receipt, an account's
transactions in a block, and the notes under a tag since some position. A block can be 50 MB, so no answer may read a
whole one. And the work of indexing comes out of the same cores and disk as 400,000 transactions/s.

## Blocks

The bytes stay where the log wrote them ([write-once.md](write-once.md)). The archive adds one index record for each
block, of tables with fixed-size rows, so that any row can be read alone. It takes about 26 bytes for a transaction with one note.

- **No index of all transaction ids.** Only 60 blocks can hold a transaction, and the account's nonce and height narrow
  that down. Each block has a sorted table of its accounts instead.
- **One level of each Merkle tree is stored**, the roots of groups of 32. A path rehashes one group and those roots.
  Whole trees would take 128 bytes for each such transaction.
- **The tree of header hashes is never synced.** Any node can be worked out again from the headers.

These were chosen by arithmetic. We built no alternative to them.

## The mailbox index: our own runs against fjall

We had planned on fjall for indexes on disk. But this index is unusually simple. Rows are never changed or deleted,
they arrive in order of position, nearly every reader wants only the last few seconds, and all of it can be rebuilt from
the blocks. So each block becomes a sorted run, and neighbouring runs are merged eight at a time. Each run covers
a stretch of the chain, and a reader skips every run before its cursor.

46e07e5 holds both behind one benchmark:

```sh
cargo run --release -p tally-archive --example mailbox -- DIR 200 [fjall]
```

It appends 20 million notes, in blocks of 100,000, to 3 million Zipf-skewed tags. Three alternating runs, at a low priority on
a busy 32-core machine (load average 90-115):

| | Our runs | fjall 3.1.13 |
|---|---|---|
| Cores at 400,000 notes/s, merges included | 0.066, 0.063, 0.069 | 1.11, 1.08, 1.14 |
| Slowest block | 472, 374, 137 ms | 1, 1, 2 s |
| Peak memory, MB | 212, 209, 211 | 396, 393, 415 |
| Reopening | 0.9, 0.8, 0.6 ms | 570, 946, 1,900 ms |
| CPU to read a mailbox over the last second, µs | 3.0, 4.1, 4.5 | 117, 99, 101 |
| The same over all history, µs | 31, 35, 33 | 124, 131, 106 |
| Disk, MB | 481 | 265, 261, 254 |

Our column includes the blocks' own indexes, about 180 MB, which fjall's does not. fjall ran with its default settings,
sorted batches and one sync at the end, and we did not tune it. It still wins on disk: our rows are 16 bytes, uncompressed.

With three replicas, that is 3 cores of 32 saved. The other reason is correctness. A rebuilt replica fetches old blocks late, and
must say "not here yet" rather than "no notes". With runs, a stretch that no file covers is known to be missing, and a
damaged file is simply deleted and made again. In one store we would have had to keep that record beside it.

## What it costs

- About 540 lines of our own storage code, tested against a model and with damaged files.
- A read from position 0, as in a restore, searches every run. Merging stops at 2^29 rows, to bound the spare disk that it needs,
  so the number of runs grows by at least two for each billion notes.
- We have not measured an index larger than the page cache.

We expected the archive to be a large part of a replica's CPU at the highest rate. In a profile of `tally bench-ledger`
on 025f967, the two threads that build and write its indexes had 2.8% of all samples, and the ledger's had 40%.
