# Late claims with nothing cached

## The problem

[With an empty page cache](late-claims.md#at-size), a block of 21,250 transactions, half of them late claims, took 184 to 332 ms. The target is 60.

## The limit

A small program asked this class of disk for random reads, 200 at a time on each of 8 threads: 110,000 a second of 4 KiB, 84,000 of 8 and 68,000 of 12.
A cold claim reads about 13 KiB in three or four places, so the disk serves about 32,000 claims a second. **Half of 170,000 transactions a second is more than this disk can read**, whatever the program does. A tenth is half of what it can.
So the aim became to keep the disk busy, and to do that before the close.

## What was tried

`measure --accounts 1000000 --sizes 21250 --old-shares 0.1,0.5 --cold-blocks 5 --steps N`, on 8 quiet cores, three runs of each program in turn. Cells are the range of the runs' medians in ms: all of a block's work, and in brackets the part after the close.
"Few" has 134 million spent notes in 8 eras. "Many" has 67 million in 1,024 small eras, which is about as many eras as 20 billion notes make, though each is far shallower.

| Eras, late share | In one step | [In eight steps](open-blocks.md) | The same, reading all eras at once |
|---|---|---|---|
| Few, a tenth | 69 to 79 | 99 to 113 (12) | 118 to 137 (12 to 16) |
| Few, half | 198 to 256 | 277 to 316 (29 to 33) | 300 to 313 (30 to 35) |
| Many, a tenth | 108 to 117 | **254 to 275** (25 to 31) | **110 to 136** (12 to 16) |
| Many, half | 257 to 269 | **726 to 737** (79 to 82) | **331 to 357** (36 to 41) |

Steps take the disk out of the wait after the close, but only if all of them fit in the block's 125 ms. They also make things worse with many eras: a step has a key or two in each, and a fetch waits for one era's pages at a time.

**Chosen: before a fetch, walk the paths of all eras that have few keys, together** (`tree/read_ahead.rs`). It checks and keeps nothing, and only fills the page cache. It halves the time with many eras, and costs up to a fifth with few. The last column also had the patch below, which changed little.

| Lost | Numbers | Why |
|---|---|---|
| [A thread that reads ahead as batches come](read-ahead-thread.patch) | With a tenth late and few eras, 33 ms after the close in place of 112 to 132, in one run on a busy machine | Steps do the same, and take the hashing out of the wait too |
| [Writing sibling pages of forks together](sibling-pages.patch) | In one step with few eras, 72 to 73 ms against 69 to 79, and 4% more bytes read | Its point is that a tree's top then takes a fifth of the page cache, 4 GB in place of 23 at 20 billion notes. That is worked out only. With nothing cached it gains nothing, and we had no run with a cache of fixed size |

## What is not met

With a tenth of the claims late, a replica just keeps up from a cold disk. With half it takes 2.5 times the block's interval, and would fall behind until the cache had filled.
Open files stayed at 260 with 1,024 eras. Time and memory were not measured from 200 million notes up.

## Wrong guesses

- We expected the layout to save a read for each claim. The pages near the top were already shared among a block's claims.
- We took the growth with the number of notes for deeper trees. An era's depth is fixed. What grows is the number of eras, and so how few keys share each top.
