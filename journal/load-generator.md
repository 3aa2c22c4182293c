# The load generator

## The problem

Three million wallets must tap 9,500 times a second through the real wallet logic, on the machine that also runs
the cluster, without the generator's own delays passing for the product's or hiding them.

## Choices

The alternatives in this table were rejected by argument, and not built.

| We chose | Instead of | Because |
|---|---|---|
| The wallet's plain state machine, in shards of one thread each | A task, a file and a connection for each wallet | Millions of those would measure the generator. A shard shares connections and checked headers, and nothing else that a phone would not know |
| Waits counted from the scheduled tap | From the send | A stalled system would otherwise slow its own load, and look fast |
| Each draw from a stream named by its purpose and subject | One generator of random numbers | The same seed gives the same taps whatever the timing. With three replicas and with five, seed 1 of `races.toml` made 337,085 taps and 3,331 forgeries both times |
| Phones' round trips as timers in the shard | Delays in the kernel | Each phone has its own, and no privileges are needed |
| Signals, and a TCP proxy that keeps its sockets open | Switches inside the servers | The shipped program has no test hooks, and a cut that closes sockets is far easier to survive than a silent one |
| An audit of every replica's blocks against the wallets' records | The servers' own counters | A wrong server would vouch for itself. Each count that it works out has a test that doctors a record until it fires |

It costs under a quarter of the run. In `races.toml` (fbe595a, three replicas, three seeds) it took 177-183 CPU
seconds, and all the servers and provers together 603-625.

## A late run measures nothing

Each shard notes how late it serves its timers, and a run that is over 100 ms late in more than 1% of its seconds is
marked invalid. The rule has earned its place twice.

- **It found a fault of ours.** A transaction of 1,024 notes takes about 100 ms to build. The payroll's wallet shared
  a thread with the merchants, and made them late. Such a payer now has a thread of its own (4657c9a).
- **It stops false alarms.** Beside builds, at a load average of 550, three runs of 100 payments/s were late in 88 or
  89 of their 90 seconds, and counted 41 to 1,721 `unresolved_payments`. That violation is a deadline, so a starved
  generator trips it. The other eleven do not depend on time, and stayed at 0.

## Copying a running replica's disk

`old_disk` needs a crash-consistent copy of every replica, and a freeze of over 400 ms would be an election that the
workload did not ask for. So files at rest are copied 15 s and 2 s ahead, and a replica is frozen only while the
files that have changed since are read into memory. In six full runs of `faults.toml` a freeze took 13-184 ms.

## What we got wrong

We tested the faults that the shipped files use. The first file written without looking at them wiped a gateway, and
the run ended with an error, because a gateway has no data folder. Reading that code again showed that two faults at one
moment could draw the same node, and that a follower's fault could fall on the leader (all fixed in 991da6e).
[fault-runs.md](fault-runs.md) has the runs of every role and action that followed.

**Sharing connections had a cost that we missed.** In a run of the evening peak on 14 machines (90541b3), the
generator never recovered from a stall of 18 s: it stayed near 9,500 transactions/s with the pool half idle, and the
gateways counted 18.6 million refusals for passing a connection's limit of 50,000 calls a second. Real phones have a
connection each. With 16 shards, and so more connections, the same program recovered. A shard then moved on to another
connection after 25,000 calls in a second. Version 2's gateway reads a busy connection more slowly and refuses nothing, so
a shard has one client again. We could not reproduce the collapse on a small scale: with one shard at 2,000
payments/s and the same stall, the old generator and the new both recovered, with clean audits.
