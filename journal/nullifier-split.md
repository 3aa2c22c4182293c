# Nullifiers: memory against disk

[late-claims.md](late-claims.md) has the design that followed this one.

## The problem

A billion notes are spent each week, and none may be forgotten. In memory each takes about 95 bytes, so a week is
95 GB. The protocol gives each era of 2^24 note positions its own tree. What is left to choose is how many stay in
memory, and what a claim costs when its era does not.

An old era cannot be frozen: a note may be claimed years later, and that changes the era's root. So its form on disk
has to take inserts. It is a file of pages, each one bucket or four levels of forks, checked against its parent's hash.
An insert brings its path into memory, and the next checkpoint writes those pages to a small file that points back
into the older ones.

## How it was measured

```sh
measure() { cargo run --release -p tally-ledger --example measure -- "$@"; }
measure --dir DIR --resident-eras 1 --spent 50331648 --blocks 0
measure --dir COPY --resident-eras 1 --sizes 4000 --old-shares 0,0.1,1 --blocks 12 [--cold]
```

That is three full eras on disk, and blocks of 4,000 transactions, as at the evening peak. The old shares put 0, about
300 and about 3,000 of a block's claims on disk. `--cold` empties the page cache of the files before every block,
which is worse than any real replica. The disk is virtual, and its host may cache too. The 32-core machine was busy,
so compare only within a table. Each cell lists three runs.

## Memory or disk

CPU for a block, in ms. These ran at a low priority, which makes their wall times meaningless.

| The three eras are | Memory | 0 old claims | 300 | 3,000 |
|---|---|---|---|---|
| In memory (no `--dir`) | 6.2 GB | 63, 62, 52 | 63, 55, 62 | 76, 77, 86 |
| On disk, warm | 0.5-0.7 GB | 33, 34, 38 | 48, 50, 64 | 151, 124, 158 |
| On disk, cold | 0.5-0.7 GB | 38, 38, 39 | 60, 60, 84 | 177, 229, 230 |

The first row is one process, measured at another time, so read each row against its own first column. A claim from disk costs
about 35 µs more than one from a new era when warm, and 45-65 µs when cold. From an old era in memory it costs 4-11 µs more. A proof of a
nullifier takes 5 µs in memory, 30 µs warm, and a median of 180-250 µs on files that started cold.

**We keep two eras in memory**, 3.1 GB. With one, the notes made just before an era ends would all be claimed from disk. With two, a
note has at least 28 minutes at 10,000 notes/s. A third would cost 1.6 GB to save microseconds on the few claims that are later still.

## Reading the pages

The first version read a page when a walk reached it, once to look up and again to insert. c7e43fc spread that over
the 8 threads, and it stands in 29122f5. Each thread still waited for one read at a time. 578cbb7 sends all paths down together, and tells the kernel of every
page of a round before it waits for any. Median time for a block, in ms, in alternating runs at a high priority:

| | 0 old claims | 300 | 3,000 |
|---|---|---|---|
| One at a time, cold | 7.4, 7.8, 6.9 | 37, 40, 31 | 192, 224, 142 |
| In rounds, cold | 7.1, 6.8, 8.2 | 16, 18, 17 | 78, 84, 75 |
| One at a time, warm | 7.5, 6.7, 7.3 | 9.2, 10, 12 | 25, 28, 32 |
| In rounds, warm | 6.4, 8.2, 9.3 | 11, 12, 12 | 35, 38, 41 |

We expected rounds to win warm too, since each page is read once instead of twice. They lose about 10 ms at 3,000 claims,
probably to the extra system call and the wait at the end of each round. We kept them: old eras are cold in real life, and
it is the cold block that comes near the 250 ms interval. Inserts also lost their error path.

## A filter

The usual answer to lookups on disk is a Bloom filter. We measured the best that any could do, by patching 29122f5
to answer "absent" for every key on disk without looking. That accepts double spends, so it is not committed.

| CPU at 3,000 old claims, ms | Warm | Cold |
|---|---|---|
| No filter | 180, 226, 167 | 382, 346, 338 |
| A perfect filter that costs nothing | 145, 121, 117 | 303, 320, 331 |

An honest claim is an insert, and the new root needs the whole path whatever a filter says. So it saves the second
read of a cached page, and no read from the disk. At 10 bits a key it would also add 1.25 GB of memory a week. There is none.

## Page size

`FORK_LEVELS_PER_PAGE`, on 578cbb7:

| Levels | An era | CPU at 3,000 old claims, cold, ms | Checkpoint after 36,000 | Memory by then | A warm proof, µs |
|---|---|---|---|---|---|
| 2 | 769 MB | 224, 230, 277 | 50 MB | 677 MB | 29, 31, 30 |
| 4 | 754 MB | 177, 229, 230 | 65 MB | 728 MB | 30, 31, 35 |
| 6 | 740 MB | 176, 246, 301 | 74 MB | 766 MB | 57, 71, 74 |

Six levels double the cost of a proof, since a page is hashed whole when it is read. Two and four are close. Four needs about half as
many reads in a row, which matters on a slower disk than ours, so it stays.

## Era size

With two eras in memory, the second nearly full (`--era-size N`), and 3 million accounts:

| Era | Memory | CPU for a block, ms | A note stays in memory, at 10,000/s | Eras in a year |
|---|---|---|---|---|
| 2^21 | 0.7 GB | 66, 68, 57 | 3.5 minutes or more | 25,000 |
| 2^24 | 3.4 GB | 109, 77, 79 | 28 minutes or more | 3,100 |

Small eras are cheaper today and dearer later. Each era keeps a file open, and each block hashes the list of all their
roots. A nullifier also shows its era, so a smaller one says more about which payment is being claimed. 2^24 stays.
