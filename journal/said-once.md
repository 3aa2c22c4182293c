# Saying each thing once: what went, and why the target was missed

## The problem

From release 0.1.0 to 447d41e the servers and the simulation grew from 28,700 lines to 45,200, and several jobs were
solved three to five times in different words. We set out to remove 3,500 more lines of source than we added, with no
test loosened and no change to what wallets send or store. **We removed 2,452, of which 585 were measuring programs.**

```sh
git log --no-renames --numstat --format= --grep='^Say once:' 447d41e..HEAD -- '*.rs' |
  awk '$3 !~ /(^|\/)tests(\/|\.rs$)/ {a+=$1; d+=$2} END {print d, a, d-a}'
```

At a0e2f79 it prints `7554 5102 2452`: removed, added and the difference. It leaves out test folders and `tests.rs`, but not a test
module inside a source file. Renames and splits have other subjects, and added about 85 lines.

## What went

| What | Lines removed, net |
|---|---|
| Four measuring programs under `examples/`, which d92b42f still holds | 585 |
| `lab/first-packets`, and the checks for servers of 0.1.0 | 513 |
| Hand-written `Default`, `Debug`, `Display`, `Deref` and `From`, now derived with smart-default and derive_more | 378 |
| [The hub](said-once-in-the-pool.md), merged into the dispatcher | 200 |
| The commits between d2bcf25 and d92b42f | 152 |
| The conversions to and from protobuf. A table now names each field once for both directions | 144 |
| Four tables of metrics and their walkers. Each metric is now named beside its value | 125 |
| Framing, gathering writes, silence, the health rule, slow links and the simulations' log, set-up and constants | 149 |
| The date, racing the replicas, checksums, files of lines, retry loops, picking the leader | 127 |
| Seven functions that nothing called, six scaler options that nothing set, and imports | 103 |
| A replica's links to its peers, its threads, and a gateway's totals | 54 |
| Four drop guards, now scopeguard's, two empty states, and when a gateway answers "accepted" | 51 |
| The bindings' records, the wallet file's queries, and the wallet's three guards | 45 |
| The benchmarks' folders, threads and meters | 40 |
| Time-outs derived from their causes, and one fair queue | −56 |
| A job's stages as an enum | −158 |

The last two rows made the code longer. We kept them, since each stage now holds only its own data, and one time-out no longer
moves another.

The bindings' records now come from a macro that names each field once. UniFFI's remote records would have been shorter, but
they must list every field of the wallet's own type, which changes the constructors that apps call. All 59 items of
UniFFI's metadata in the library are the same bytes before and after.

Three of the measuring programs had settled their questions: [the size of a batch to verify](gateway.md), [our mailbox index against fjall](archive.md)
and [writing a body once](write-once.md). The fourth timed the gateway's machine alone, and `tally bench` reports the gateways' CPU for a transaction in the real server.

Checking the time-outs again, we found two that still came from the stall target without finding a fault: when a gateway answers "accepted", and the backlog of proved
jobs. The phone had the first as a literal second, so a tighter target would have parted the two ends. No value changed.

## Why not more

We guessed that three copies of a job meant two could go. Mostly the copies shared only their glue, and the shared version
needed a home, imports and a parameter for each difference. The hub was the largest case, and gave 200 lines. The last
three commits in the wallet and the tools, made after reading nearly all of `cli`, `ops`, `lab/bench` and the wallet's store, removed 115.

We then searched all source outside tests for equal runs of 24 tokens or more. The longest had 71 tokens, or three lines. Most of the rest were trait
signatures. Such a search cannot see the same job in other words, so we then read `core`, `ledger`, `net`, `gateway`, `lab/sim` and `lab/pool-sim` through.
We expected hand-written plumbing, and found that caches, range sets, errors, metrics, codecs and arguments already came from libraries. That reading gave 195 lines.
We did not read `pool` or the wallet's machine again.

| What would have raised the count | Lines | Why it stays |
|---|---|---|
| Delete the last two measuring programs | 745 | The ledger's `measure` alone gives the memory and disk of an account and a spent note, which `docs/storage.md` states. `pool_load` is a documented command |
| Delete the pool simulation's plain queues and Kubernetes' scaler | About 350 | They lost, but `tally pool-sim --compare` runs them as its baseline |
| One harness for the three simulations | Not counted | They share only a seed and a clock. Consensus runs async tasks on Tokio's paused time, `lab/sim` an ordered agenda of closures, and the pool's a list for each millisecond, for speed |
| One format for the checksummed files | Not counted | Each has its own bytes on disk, which must still open |
| The fallback from named entries to whole ones | About 20 | A follower of 447d41e needs it in a rolling upgrade |
| Constructors that list fields with empty values | About 400 | Those that we looked at also hold a key, a genesis or an instant that has no default. An attribute on each field saves nothing |
| The auditor's own books, and the benchmark's | Not counted | They repeat the ledger's rules on purpose, so that one mistake cannot pass both |
| A wider line in rustfmt, or macros that only put a call on one line | Not counted | It removes nothing |

We tried a derived `Display` for a node's role and the shared checksum for the list of funded accounts. Neither read better, and we kept neither.

We have no benchmark of the commits after the pool's, which change no rule or message of a server.

## Names and files

Six types were `Standing`, and one is: the bindings' own. Six were `Link`, and the two that remain are both connections. `Weather`,
`Shelf`, `Found`, `Struck` and `Told` became `FaultRates`, `BackupSource`, `OpenBackup`, `InflictedFault` and `ListedFault`. The wallet's commands had
a `Wallet`, a `Refusal` and an `Outcome` that were not the library's, and the benchmark two each of five names. Words such as `Entry`, `Output`
and `Stage` still mean something different in each crate.

Four files that had two jobs were split: the operator's folder, the paying commands, the benchmark's faults and the wallet's driver.
