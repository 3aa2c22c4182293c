# Growth: 30 million accounts and a week of notes

## The problem

With 30 million accounts and a billion spent notes, the evening peak should keep its waits, a replica should stay under
16 GB, and a restart should take under 30 s. A billion notes is a week of traffic and about 500 GB of blocks for each replica.
We had one disk with about 55 GB free, for three replicas.

## Getting a cluster into that state

| Way | Why not |
|---|---|
| Send the notes through the cluster, 1,024 to a transaction | Each replica keeps about 150 bytes a note in blocks, indexes and pages. The disk would hold under 100 million |
| A field in genesis for notes already spent | It changes the protocol, and ships a feature that only a benchmark uses |
| Time the ledger alone | It says nothing of a payer's wait, or of checkpoints competing with the log for the disk |
| Tiny eras, so that a run's own notes reach the disk | The trees are then tiny too |

So `tally bench --spent-notes N` (e36d321) makes the state itself. It owns every key of its own network. It applies made-up blocks with
the real state machine, signs the last header as the replicas, and links the checkpoint into their folders. To a replica
that is a checkpoint taken from a peer, which it checks like any other. It gained no code for this.

Each made-up block draws its nullifiers from its own sixteenth of the keys, so each part of a tree is built once.
That makes 3.3 million notes a second, writing included.

**These runs include** full-size trees, the shipped replica, checkpoints under load, and files that start out of the page cache.
**They leave out** the old blocks and their mailbox index, which nobody keeps, and any audit of them. The three replicas share
one copy of the files, and so one page cache, and the machine has the memory to cache all that a run reads. 27 million of the accounts
never pay. No real wallet claims from an era that was full before the run.

## The runs

One 32-core machine, three replicas, timer proofs. Both runs kill a follower at 290 s, for 1 s:

```sh
tally bench workloads/evening-peak.toml --out run --idle-accounts 27000000 --spent-notes N [--resident-eras 0] \
  --set 'fault=[{at_s=290,role="follower",action="kill",for_s=1}]'
```

The first run (29122f5's ledger, default settings, 535,870,912 notes in 27.4 GB) shared the machine with builds, at a
load average of up to 270. The generator was late, so the benchmark marks it invalid, and its waits only bound the truth
from above: 17,135 transactions/s, ordinary p99 934 ms, worst 10 s 1,037 ms, clean audit. An era left memory in
the middle of it. The largest replica peaked at 8.5 GB, and the killed one served again 16.4 s after its start.

## Memory against age

The ledger alone, with `measure --dir DIR --blocks 0` (its example) and a checkpoint after each era:

| Eras of 2^24, 3 million accounts | 2 | 3 | 4 | 6 | 8 |
|---|---|---|---|---|---|
| Memory, MB | 4,586 | 4,583 | 4,625 | 4,628 | 4,645 |

A real chain has 3,100 eras a year, so we also ran many small ones (`--era-size 16384 --accounts 100000`), and stopped at 2,222:

| Eras | 60 | 400 | 1,000 | 1,400 | 2,222 |
|---|---|---|---|---|---|
| Memory, MB | 83 | 107 | 107 | 110 | 119 |
| Open files | 65 | 405 | 1,005 | 1,405 | 2,227 |

That is about 10 KB an era after the start, or 30 MB a year. The archive's caches and the log have fixed limits.

## What still grows

- **Open files**: one for each era, and a few more once it has taken late claims. Opening them on demand would not be enough,
  since a transfer to a peer also holds every file open. docs/storage.md gives the limit to set.
- **Rebuilding a wiped replica** copies every era: 47 GB for each billion notes. We did not time it at this size.
- **The audit's memory did**, by at least 16 bytes a note, in the hash tables that check the ledger independently. dd98b89 moves
  old eras of those to sorted files. That is tested with a small limit, and not measured on a chain long enough to reach the real one.

`tally audit` read 3.2 million transactions over 4 million accounts through a gateway in 10.5, 9.0 and 9.0 s, with 52-55 s of CPU and
3.1-3.7 GB. Hashing leads its profile, at 19%. At that rate a week's billion takes about an hour, so we left its speed alone.
