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

| | Default settings | `--resident-eras 0` | Target |
|---|---|---|---|
| Code | 29122f5's ledger | 90541b3 | |
| The machine | Shared with builds, load average up to 270 | No builds | |
| Spent notes | 535,870,912 in 27.4 GB | 566,425,344 in 29.0 GB | 1 billion, or what fits |
| Claims from disk | None | All | Some |
| Valid | **No**: the generator was late in 20 s | Yes | |
| Transactions/s | 17,135 | 17,133 | 15,000 |
| Ordinary p99 | 934 ms | 829 ms | 850 ms |
| Worst 10 s | 1,037 ms | 851 ms | 1 s |
| Claim lag p99: phones, merchant | 956, 1,035 ms | 834, 1,003 ms | 2 s |
| Payroll | 5.0 s | 5.0 s | 8 s |
| Largest replica | 8.5 GB | 6.3 GB | 16 GB |
| Restart under load, until serving | 16.4 s | 15.1 s | 30 s |
| Audit | Clean | Clean | |

Each ran once. The first shows the memory and the restart with both eras resident and nearly full, and an era left memory in the middle
of it. Its waits missed the target and measure nothing, and we had no quiet machine to repeat it on. In the second, every claim went to one
era on disk, which began with 12.8 million notes. That is far more claims from disk than real life has, but one era soon warms up:
[nullifier-split.md](nullifier-split.md) has the cold case. Memory rose from 4.7 to 6.2 GB in its first two and a half minutes, and then by 0.1 GB.

**A billion**, which needs about 65 GB with the run's own blocks, came later, at d88dda7 with the default settings on a quiet machine:
49.2 GB, made in 195 s. The run was valid and clean: 17,229 transactions/s, an ordinary p99 of 789 ms and 799 in the worst 10 s, claim lags of 793 and
736 ms, the payroll in 5.0 s, 8.8 GB in the largest replica, and a restart in 9.0 s. None of its claims was from disk.

At de9decd both settings ran with a billion, valid and clean. With the default: 783 ms, 8.2 GB and a restart in 8 s. With every claim
from disk: 816 ms, 6.1 GB and 14 s, for about 40% more of the replicas' CPU. Part of that may be the host, since the gateways also took 13% more.

A smaller trial of the second run, at a low priority and a load average of 350, got about one core for the whole cluster. It left 24,477
payments unresolved, and had no other violation. We put that down to starvation: it did not recur at half that rate on a calmer machine, or in the run above.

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
