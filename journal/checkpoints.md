# Checkpoints of the ledger

## The problem

A restart may take 30 s, so it cannot replay the chain. But the state is gigabytes, saving it may not stall a
block, and a kill at any step must leave something that loads. A peer with an empty disk needs the same bytes.

## The choice: sorted leaves, not nodes

Keys are random, so a minute of traffic touches most buckets but few leaves. A tree in memory is therefore saved as a
**run**: the leaves written since the last one, sorted, with no inner hashes. Every subtree knows the newest height
below it, so finding them skips what has not changed. A start hashes the tree again and compares the root with the
attested header, which checks the files and the code that wrote them.

We have both formats, because eras on disk are saved as pages, and can compare them on the same load.
`measure --dir DIR --sizes 4000 --blocks 12 --old-shares 0,1` (the ledger's example) applies 48,000 transactions
between checkpoints:

| Saved as | Changes | Written | Each |
|---|---|---|---|
| Runs | 48,000 accounts and 48,000 nullifiers | 7 MB | 80 and 40 bytes |
| Pages | About 36,000 nullifiers, in trees of 17 million | About 50 MB | About 1.5 KB |

Pages need no loading, and runs do. That is the right way round: the trees that change fast are small enough to load, and
those too large to load hardly change.

Runs form a stack. A new one takes in those above it that are at most twice its size, so sizes halve along the stack,
and a start reads less than twice the state.

We did not build a state on a key-value store. Early trials had fjall at 452,000 inserts/s with
stalls of 1.1 s, before any tree nodes, and the log already makes each block durable.

## Making it safe

- **Files are written once**, and named after their checksum. The manifest's rename is the only commit. So a peer is
  sent only the names that it lacks, and the benchmark can share one copy among replicas by hard links.
- **The writer holds a view**, on its own thread. The ledger hears of it only afterwards, to drop what is now on disk.
- **It syncs every 4 MiB.** One sync of a whole gigabyte would queue ahead of the log's.
- **Replicas take turns, and give way to a waiting log** ([ledger-speed.md](ledger-speed.md)).
- **Only attested blocks are saved**, with their block proof, so a replica never restarts on a state that the others
  disowned.

The tests stop a write at every step, and flip and cut bytes in every file.

## Figures

On a 32-core machine that was busy with other work:

| State | What | Time |
|---|---|---|
| 3 million accounts | `tally init --bench-wallets 3000000` | 2.7 s |
| | First start, until all three replicas serve | 1.1 s |
| 4 million accounts, 3.2 million spent notes | Kill all, until all three serve, with little to replay | 1.9, 1.8, 1.8 s |
| 30 million accounts, 536 million spent notes | One follower, under the evening peak | 16.4 s |
| 30 million accounts, 566 million spent notes, all on disk | The same, with no other work | 15.1 s |

Of the 16.4 s, 12.5 went to opening the data folder, at a load average of 250, and 3.8 s to applying the 278 blocks since the
checkpoint. Of the 15.1 s, 7.3 and 7.7. [growth.md](growth.md) has both runs.

## A cold start was mostly the log

Those figures had the log in the page cache. After a real loss of power, the independent check saw starts of 15 to 27 s
with only 3 million accounts. We blamed the slow machines and the loading of the trees, and left it for two rounds. Two log lines
then showed the trees taking 1.4 s, and the log 13.3.

A start checks every payload in the log, which keeps 1 GiB from before the checkpoint. It wanted the last damaged one
there, so it read them newest first, and the kernel reads nothing ahead for a reader that goes backward. It now reads forward
and remembers the last.

Three replicas on 4 cores each and one disk, with 3 million accounts, 844 MB of log each and nothing in the page cache. The
runs alternated on copies of one folder, beside other work.

| Seconds until a majority serves | | | |
|---|---|---|---|
| Backward | 13.6 | 22.0 | 19.9 |
| Forward | 4.7 | 4.4 | 5.4 |

Of those, 2 to 3 s are still the log. Not checking the old part at all would save most of that, but a leader would then
find the damage while feeding a follower, and stop. We kept the check.

## A start is now mostly the replay

In [the fourth check](independent-check-4.md), replicas of 2 cores took 4.0 to 6.4 s to serve after all had lost power, with 600,000 accounts and 5,400 transactions/s.
Their logs give 0.9 to 1.7 s to the trees, 0.2 to 0.8 s to the log, about 1 s to the gate and the election, and 1.5 to 3 s to the blocks since the checkpoint.
A replica with a fresh checkpoint gains nothing, since it serves only once a majority has replayed. The two starts of 9.5 s were an emptied and an old disk,
which fetched a checkpoint and then replayed behind a moving chain.

A profile of such a start shows no hot spot: about 60% is the ledger's ordinary work on its trees, and 30% is reading, decoding and checking entries and attestations.
So only a shorter replay would help much. We tried `checkpoint_blocks = 160`.

| | 480 blocks | 160 blocks |
|---|---|---|
| Until a majority serves | 2.0, 3.0, 3.0 s | 1.3, 1.8, 1.5 s |
| Until all three do | 3.0, 4.3, 4.3 s | 1.5, 1.8, 1.8 s |
| Written by each replica in 106 s of the evening peak, with its store | 1.7 to 1.9 GB | 2.2 to 2.4 GB |
| Each replica's CPU in that time | 74 to 81 s | 77 to 85 s |

The starts alternated, on cold copies of one killed network for each setting, at the check's size and with 2 cores a replica. The peak was run once with each, and we have no waits from it.
Builds ran on the machine's other cores.

**We kept 480.** The gain is a second or two when every replica restarts at once, and one replica's restart delays no payment. The price is paid always: a quarter more writes,
seven backups that span two minutes and not seven, and more checkpoints in a flood.

Not built, each worth under a second: replaying as far as the archive during the election, opening the log while the trees load, and trusting the signatures in one's own log.

## What it costs

- The time to start follows the number of accounts, and the 8 threads that hash them.
- Now and then one checkpoint rewrites a whole tree: 2.4 GB for 30 million accounts.
- A wiped replica fetches every era before it serves, though it will hardly read the old ones. Fetching those behind, as
  it does old blocks, would need a ledger that can wait for a page.
