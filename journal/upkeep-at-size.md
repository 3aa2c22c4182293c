# Restarts, rebuilds, backups and audits of a large ledger

## The problem

All four had been timed with 3 million accounts, where a checkpoint is 240 MB and loads in about a second. At 200 million it is 16 GB, and each rule that took loading or sending one for brief stops holding.

## What had to change

| What went wrong at size | How we knew | The change | What it gained alone |
|---|---|---|---|
| A node held its old state while it loaded a peer's | Reading the code | It frees the old one first | One state's memory. Not measured apart |
| The leader purged its log during a long transfer, so the follower needed another checkpoint | A simulated transfer of 40 s | It keeps as much log as its checkpoint is large, and holds it during a transfer | One checkpoint is enough in that simulation |
| A follower fetched its checkpoint three times | The log of a rebuild with 3 million accounts, on busy cores | See below | One fetch in place of three, in a simulated load of 20 s |
| A backup's large file travelled one piece at a time | Reading the code | Eight at a time | Not measured apart |
| The audit's own books kept each account whole | Reading the code | Keyed hashes, in 20 bytes | Not measured apart |
| The audit held the list of funded accounts beside both its copies | Its 28 GB below | It reads the list in parts | With 6 million accounts, 1.08 GB in place of 1.46, in each of three runs in turn |

**The three fetches.** Raft answers no heartbeat while a checkpoint loads. The rejoin gate took that for a silent leader, and stopped Raft in order to copy a peer's log. So the leader's offer failed although the checkpoint was in place, and the leader made it again.
No unchanged file is sent twice, but both ends hash every file for each offer. The gate now counts a leader as heard for as long as its checkpoint is loading.

Our first script hid this. Its network was a minute old, so the log still reached genesis, and the "rebuild" never took a checkpoint.

## Measured

One run of `lab/large-ledger --accounts 144000000 --cores 8`, on one virtual AMD EPYC with 32 hardware threads. It had every change above but the last.
**144 million is what its disk of 80 GB holds**, with three replicas and one store. The accounts are funded by genesis and idle. A load of 15,000 transactions a second opened a million more, and ran until the old blocks were fetched.
Each replica had 8 hardware threads. All shared one disk, and the page cache was not emptied.

| | Seconds | Most memory, GB |
|---|---|---|
| A replica under load, through its first checkpoint of 11.7 GB | | 14.7 |
| The one that also made backups | | 14.8 |
| From a start after SIGKILL until it serves | **11.0**, of which loading is 8.4 | 14.0 |
| From a start on an empty disk until it serves | **53.9** | 14.5 |
| Its old blocks, after that | 18.3 | |
| `tally backup restore`, from a folder | 19.4 | 0.3 |
| `tally audit` of 3.6 million transactions, which was clean | 86.6 | 28.4 |
| A gateway's snapshot of the accounts, while it takes payments | 162 | 10.4 |

| The rebuild's steps | Seconds |
|---|---|
| Building the state of genesis, only to throw it away | 8.1 |
| Fetching the checkpoint, at about 420 MB/s | 27.6 |
| Checking it | 1.6 |
| Checking it again, freeing the old state, and loading | 11.2 |
| Replaying the log | 5.4 |

Loopback has no link's rate to compare with. A restore wrote the same bytes to that disk at 600 MB/s, and the fetch waits for a sync after each 16 MiB, so overlapping those might gain a third.
By arithmetic, a link of 1 Gbit/s would be busy for 94 of 120 s. One of 10 Gbit/s would be mostly idle. A network whose accounts were opened after genesis skips the first step.

## Faults under load

`disk-faults.toml` kills, rolls back and wipes leaders, followers and mirrors, nine times in 260 s, and twice a replica and a mirror together.
It ran with two seeds at `--scale 0.04`, which is 688 transactions and 1,200 reads a second. There were 1.1 million accounts, eras of 10,000 notes, a checkpoint every 120 blocks, 8 MB of retained log and no store.

Both audits were clean, and every tap was paid. Each replica caught up in 4 to 8 s, and receipts stopped for at most 348 ms.
**Both runs are invalid as measurements**, since the generator was late on three shared cores. The workload has not run at its full rate.

## Memory over a long run

`lab/memory-by-role 300 tally bench ...` watched 45 minutes at 733 transactions a second, with 110,000 wallets, eras of 120,000 notes, no store and 8 MB of recent blocks. That made about nine eras. It predates the patches of old eras.
The table has the median MB of each role's largest node.

| Until minute | Replica | Mirror | Gateway | Dispatcher | Provers |
|---|---|---|---|---|---|
| 10 | 409 | 220 | 101 | 59 | 64 |
| 20 | 470 | 253 | 112 | 57 | 72 |
| 30 | 502 | 286 | 121 | 60 | 69 |
| 40 | 566 | 356 | 131 | 62 | 78 |
| 45 | 577 | 368 | 133 | 64 | 77 |

**That is not flat.** Other runs shared its three cores, so it is invalid too, and its audit failed with 569 outcomes learnt late. All of those were tapped within 4 s, while the overloaded run below shared the cores.

Two runs of four minutes looked for the cause, without huge pages. Both were invalid, and the first was overloaded and failed its audit in the same way.

- With eras of 10,000 notes, a mirror gained 27, 19, 17, 14, 12, 4, 6, 7 and 1 MB in successive 26 s. So it does not leak with each era.
- We next suspected checkpoints, since both runs had gained about 4 MB for each. With ten times as many, a mirror levelled off at 105 MB.

Our guess is that bounded pools fill slowly at such a low rate. The trees' spare nodes may take a few hundred megabytes, and the log caches 64 MiB.

A last run had its cores to itself, but for builds: 13 minutes at 951 transactions a second, with 5,000 wallets, about 19 eras, patches and 1 MB of recent blocks. Its audit was clean, and its generator was late in 15 seconds.

| Until second | Replica | Mirror | Gateway | Dispatcher | Provers |
|---|---|---|---|---|---|
| 141 | 266 | 155 | 85 | 56 | 58 |
| 353 | 366 | 179 | 102 | 58 | 74 |
| 565 | 383 | 188 | 100 | 58 | 75 |
| 778 | 392 | 202 | 100 | 58 | 76 |

Gateways, dispatchers and provers level off. Replicas and mirrors still gain 3 to 4 MB a minute, so the guess is unproved. [Heap profiles](growing-memory.md) later bore it out.
