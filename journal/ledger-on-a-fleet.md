# The ledger alone, with replicas on machines of their own

## The question, before any machine was borrowed

On one machine `bench-ledger` makes about 240,000 transactions a second, with the generator, the gateways and three replicas on the same cores and disk. [One log](one-log.md) works out about 400,000 for a replica of 8 cores, and the target is 600,000.
What does it make when each replica has 8 cores and a disk to itself, and what binds then? It is `lab/fleet/ledger.toml`.

## The run

Commit b46853f2 ran it once, for 40 s, on 33 machines and for 6 core-hours. It had no store, and its ledger had 3 million accounts.

**It committed 521,895 transactions a second,** with none refused and a clean audit. The p99 was 1,335 ms, and the longest wait 2,845. So the target of 600,000 is missed by an eighth, and the estimate of 400,000 was too low.

**The replicas' cores seem to bind.** Each machine had 1.4 of 8 idle, its threads waited 6.6 cores' worth, and a block took 162 ms from its close to its proof. The virtual network took another 1.8 cores there, for 250 MB/s each way.
Gateways and load machines were half idle, and disks a third to two thirds busy. A replica took 8.7 µs a transaction, so with a real network card those 1.8 cores would be worth about 200,000 more. That is arithmetic, and was not run.
The leader's credit also cuts once a block takes 425 ms to its proof, which was about its p99 here. One run cannot tell that from the cores.

### The phases

In ms, from the servers' histograms, for payments and claims. The last column has the means of the median node, of the one at 90% and of the last.

| Phase | Limit | p50 / p99 | Nodes |
| --- | --- | --- | --- |
| From the call to its proof | 200 | 0 / 1 | 0; 0; 0 |
| Of that, the pool's queue | 0 | - / - | - |
| Waiting for a batch | 0 | 20 / 762 | 44; 110; 131 |
| From the batch to its receipt | 62 | 401 / 989 | 411; 462; 471 |
| Of that, the log's commit | 0 | 41 / 186 | 51; 51; 51 |
| Of that, judging and trees | 0 | 68 / 217 | 83; 86; 86 |
| Of that, from the close to its proof | 0 | 162 / 463 | 182; 190; 190 |
| All, at the gateway | 262 | 438 / 1,454 | 454; 588; 605 |

### What the machines did

In cores, as the median of each role, at 521,379 transactions a second. Time in the kernel is mostly sending. From the machine's cores on, figures are of the whole machine, and the disk's is a share of the time.

| Role | Nodes | Computing | In the kernel | Waiting for a core | Its machine's cores | Other programs | Withheld | Idle | Disk busy | µs a transaction |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | 3 | 3.53 | 1.00 | 6.63 | 7.93 | 1.79 | 0.20 | 1.41 | 0.35 | 26 |
| Dispatcher | 1 | 0.02 | 0.01 | 0.00 | 2.04 | 0.05 | 0.01 | 1.94 | 0.00 | 0 |
| Gateway | 18 | 0.76 | 0.19 | 0.62 | 3.92 | 0.78 | 0.15 | 1.86 | 0.00 | 33 |
| Prover | 1 | 0.01 | 0.00 | 0.00 | 2.04 | 0.05 | 0.01 | 1.94 | 0.00 | 0 |
| **All servers** | 22 |  |  |  |  |  |  |  |  | 60 |

### Packets and bytes

TCP's packets include bare acknowledgements, and its bytes leave out headers.

| Link | Purpose | Packets a second | A transaction | MB/s |
| --- | --- | --- | --- | --- |
| Phone to gateway | Datagrams | 0 |  |  |
| Gateway to phone | Datagrams | 0 |  |  |
| Operator to gateway |  | 124,627 | 0.24 | 402.09 |
| Gateway to operator |  | 66,626 | 0.13 | 526.24 |
| Gateway to replica | Batches, watches and reads | 22,995 | 0.04 | 742.14 |
| Replica to gateway | Blocks, grants and answers | 16,285 | 0.03 | 281.93 |
| Replica to replica | The log, attestations and checkpoints | 3,611 | 0.01 | 12.15 |
| Gateway to dispatcher | Jobs | 52 | 0.00 | 0.00 |
| Dispatcher to prover | Jobs | 40 | 0.00 | 0.00 |
| Replica to dispatcher | Headers | 37 | 0.00 | 0.01 |
| Dispatcher to replica |  | 35 | 0.00 | 0.00 |
| Dispatcher to gateway | Proofs, and news of the pool | 28 | 0.00 | 0.00 |
| Prover to dispatcher | Proofs | 20 | 0.00 | 0.00 |
| Replica to any | Of those, outcomes |  |  | 22.64 |
| Replica to any | Of those, reads |  |  | 0.00 |
| Replica to any | Of those, slices |  |  | 253.49 |

### Why the last were last

The tenth of the gateways that took longest from a call to its receipt.

| Gateway | Mean, ms | Why |
| --- | --- | --- |
| gateway-12 | 605 | A fault: it was not ready for 3 s |
| gateway-4 | 588 | A fault: it was not ready for 5 s |
