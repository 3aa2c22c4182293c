# Do mirrors earn their place?

## The question, before any machine was borrowed

In [the last spike](country-with-a-gate.md) the replicas' threads waited 6 cores' worth for a core, beside 560 MB/s of reads. Mirrors would take those reads, and cost each replica a whole feed.

1. With mirrors, is the block's way shorter in the spike, and by more than the same cores would gain as replicas' cores?
2. What do half as many gateways cost, in CPU for a transaction and in the replicas' bytes?
3. Can the load keep its schedule from 128 cores?

Hosts differ more from run to run than the answer may, so one fleet plays the same spike twice: `lab/fleet/mirrored.toml`. The mirrors are stopped in between.
One machine cannot answer it, since there mirrors and replicas would share their cores.

## The run

Commit 501cfdee played it once, on 73 machines, for 64 core-hours. Hosts withheld up to half of a machine's cores for tens of seconds at a time.
The load kept its schedule for 140 s, through the first spike, and not after that. So **the run is invalid**. Its audit failed on 8,954 late outcomes, and found nothing else.

| At 100,000 taps a second | With six mirrors, 55 to 90 s | With none, 170 to 205 s |
|---|---|---|
| From the batch to its receipt, p50 / p99, ms (target 180 / 350) | **167 / 324** | 259 / 577 |
| From the call to its receipt, at the gateway | 430 / 688 | 524 / 1,021 |
| Cold phones | 545 / 1,430 | 655 / 4,285 |
| A replica's cores: running; waiting for one | 2.8; 2.9 | 3.6; 6.4 |
| What the replicas sent, MB/s | 409 | 629 |
| The servers' µs a transaction | 384 | **317** |
| Cores that the leader's host withheld | Under 1 | **2 to 4** |

## The answers

1. **Mirrors stay, on weak evidence.** With them the block's way met its target in the spike, which no run without them has done: [the stairs](stairs-with-a-gate.md) had 195 / 384.
   But the pairing failed in the one place that mattered, since the leader's host turned bad between the spikes. So the gain is probably nearer to the stairs' 30 / 60 ms than to this table's 90 / 250.
   They cost 36 cores and 90 µs a transaction. Replicas with 7 more cores each might do as well, and the machines at hand have no more than 8.
2. **Half of the gateways halve their bill in calm.** They took 259 µs a transaction at 30,000 taps a second, where 54 took 399, and 165 in the spike, from 198. Without mirrors the servers took 522 and 317.
   The replicas sent 39 MB/s of slices to 27 gateways, and 41 to 54. With reads it was 629 against 602. So their bytes do not grow with the gateways.
3. **Only on good hosts.** From 128 cores at most 0.40% of the taps were late in any 10 s of the first spike, which the rule allows, and 5.2% in the second. One load machine then had 3 to 5 of its 8 cores withheld.

## Wrong guesses

- We took the cold phones' tail for the work of gateways that turned wallets away. In the seconds with such refusals no cold tap was slow. The slow ones were about one in 16, in just the seconds in which the generator was late.
  So they were one load machine's. `waits.csv` now names the machine, and the table gives the median one's p99 beside the worst one's.
- We then blamed that machine for the busiest merchant's lag of 52 s too. [The next run](country-with-a-window.md) had the same lag on a healthy one.

## The spike with mirrors

### The phases

In ms, from the servers' histograms, for payments and claims. The last column has the means of the median node, of the one at 90% and of the last.

| Phase | Limit | p50 / p99 | Nodes |
| --- | --- | --- | --- |
| From the call to its proof | 200 | 225 / 345 | 231; 248; 263 |
| Of that, the pool's queue | 0 | 1 / 41 | 1; 3; 4 |
| Waiting for a batch | 0 | 26 / 74 | 27; 33; 35 |
| From the batch to its receipt | 92 | 167 / 324 | 174; 196; 204 |
| Of that, the log's commit | 30 | 41 / 74 | 41; 41; 41 |
| Of that, judging and trees | 0 | 14 / 88 | 16; 25; 25 |
| Of that, from the close to its proof | 0 | 40 / 133 | 46; 53; 53 |
| All, at the gateway | 292 | 430 / 688 | 432; 462; 474 |

### What the machines did

In cores, as the median of each role, at 157,427 transactions a second. Time in the kernel is mostly sending. From the machine's cores on, figures are of the whole machine, and the disk's is a share of the time.

| Role | Nodes | Computing | In the kernel | Waiting for a core | Its machine's cores | Other programs | Withheld | Idle | Disk busy | µs a transaction |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | 5 | 2.10 | 0.70 | 2.89 | 7.95 | 1.05 | 0.81 | 2.95 | 0.18 | 89 |
| Mirror | 6 | 1.81 | 0.47 | 1.56 | 5.91 | 0.73 | 0.22 | 1.94 | 0.12 | 92 |
| Dispatcher | 18 | 0.21 | 0.11 | 0.20 | 3.99 | 0.89 | 0.33 | 1.30 | 0.00 | 38 |
| Gateway | 27 | 0.64 | 0.32 | 0.80 | 3.98 | 1.28 | 0.25 | 1.43 | 0.00 | 165 |
| Prover | 18 | 0.83 | 0.15 | 0.91 | 3.99 | 0.89 | 0.33 | 1.30 | 0.00 | 114 |
| Load | 16 | 2.29 | 0.54 | 1.50 | 7.85 | 0.61 | 0.64 | 2.85 | 0.00 | 303 |
| **All servers** | 56 |  |  |  |  |  |  |  |  | 384 |

### Packets and bytes

TCP's packets include bare acknowledgements, and its bytes leave out headers.

| Link | Purpose | Packets a second | A transaction | MB/s |
| --- | --- | --- | --- | --- |
| Phone to gateway | Datagrams | 288,688 | 1.83 |  |
| Gateway to phone | Datagrams | 466,913 | 2.97 |  |
| Phone to gateway | Calls on sessions | 266,456 | 1.69 | 100.97 |
| Gateway to phone | Their answers | 205,503 | 1.31 | 581.61 |
| Prover to dispatcher | Proofs | 155,492 | 0.99 | 45.56 |
| Dispatcher to prover | Jobs | 127,233 | 0.81 | 319.55 |
| Dispatcher to gateway | Proofs, and news of the pool | 49,121 | 0.31 | 44.69 |
| Gateway to dispatcher | Jobs | 48,987 | 0.31 | 214.00 |
| Gateway to mirror | Reads | 21,231 | 0.13 | 16.16 |
| Mirror to gateway | Answers | 20,946 | 0.13 | 575.46 |
| Gateway to replica | Batches, watches and reads | 20,907 | 0.13 | 298.23 |
| Replica to gateway | Blocks, grants and answers | 16,112 | 0.10 | 51.62 |
| Replica to replica | The log, attestations and checkpoints | 11,309 | 0.07 | 7.77 |
| Replica to mirror | Blocks | 6,919 | 0.04 | 356.30 |
| Mirror to replica |  | 3,568 | 0.02 | 0.04 |
| Replica to dispatcher | Headers | 1,149 | 0.01 | 0.41 |
| Dispatcher to replica |  | 1,141 | 0.01 | 0.01 |
| Dispatcher to dispatcher | News of the pool | 844 | 0.01 | 0.01 |
| Phone to dispatcher |  | 114 | 0.00 | 0.00 |
| Dispatcher to phone |  | 76 | 0.00 | 0.20 |
| Replica to any | Of those, mirrors |  |  | 357.49 |
| Replica to any | Of those, outcomes |  |  | 3.50 |
| Replica to any | Of those, pages |  |  | 7.29 |
| Replica to any | Of those, reads |  |  | 0.33 |
| Replica to any | Of those, slices |  |  | 40.77 |

### Why the last were last

The tenth of the gateways that took longest from a call to its receipt.

| Gateway | Mean, ms | Why |
| --- | --- | --- |
| gateway-18 | 474 | Waiting for the block: 27 ms longer than the median |
| gateway-15 | 463 | A fault: it was not ready for 14 s |
| gateway-19 | 462 | Waiting for the block: 30 ms longer than the median |
