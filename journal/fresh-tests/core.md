# Fresh test of the core: replicas, gateways, dispatchers and provers

Commit tested: 5a1d0032, as a release build, in separate processes.

The runs under load used an earlier load script and checker, extended with gRPC and datagram calls, block pages, reboots, wrong dates and more rules. Each node had its own network namespace, and each replica a disk that loses what was not synced. Every answer was held against the chain, and every replica's copy of the chain was compared.

| Fixes or promises | What was tried | Result |
|---|---|---|
| B1 to B8, B10, L1 to L4, L6, L11, R1 to R9, G1, G2, G7, G8, history-1, core-6, record-4 | Nine runs on 3 and 5 replicas, with 287 kills, power cuts, pauses, partitions, and old or empty disks, and about a million recorded calls | Held |
| L7, L8, G10, G14, G18, record-13 | Seven of those runs also used gRPC and datagrams, and checked dates, supply, status codes and the waits of accepted payments | Held |
| G3, G5, gateway-11, gateway-13 | Wallets left after `accepted`, with chains, in a short pool, while gateways, zones, dispatchers and leaders failed | Held. Payments were lost only when every machine lost power at once, or an outage outlasted their deadline |
| L12, L13 | The stalls of those runs were read against the faults, but not by a rule | Held |
| core-2, ledger-2, L5 | Reboots of 3 and 5 replicas, with new boot ids and one, most or all dates wrong, with and without a machine that stayed up | Held, apart from the known jump of under five minutes and the next two rows |
| ledger-2, W12 | Dates that were three days behind came back right at a reboot, and the operator gave its right date | anvil-1 |
| ledger-2, W12 | One replica was away for five minutes on a machine that stayed up, and the others rebooted with dates ahead | anvil-2 |
| core-2, L5 | 56 power cuts and kills under load, with one replica's date changing at each of its boots | Held. In an earlier run, one outage of 4 s went uncounted: see the leads |
| annal-1 | Its script, and a sweep that failed one file call at a time, about 200 in each start after a rollback, with `high-water` or the store as the only witness | Held. A gateway or dispatcher that meets the error exits, so it witnesses nothing until it is started again |
| core-7, D3 | The same sweep on sound disks, with ESTALE, one EIO and two EIOs, on one replica or all | anvil-3. No other call lost a block |
| core-1, D3, D4, D5 | Random passing read errors under load, and then one flipped bit while a follower needed the checkpoint | anvil-4 |

## Leads

- Once, after repeated power cuts of a new network, an outage of 4 s was not counted, while the last header's date was 8 s ahead. `chain-clock` is never synced, so it had probably not reached the disk yet. With the file synced once, 56 faults showed nothing. Nothing alike was seen again.
- If every date is set back but one, and that one is ahead by under five minutes, its error is counted.
- A block that was closed just before all replicas stopped is first seen after they return, up to 6 s past a payment's deadline.

## Not tried

Full queues and tickets, the memory limits, the scaler, real CPU proofs, overload at the peak, changes of the replicas or keys under faults, controls, forged input, an S3 store, and the stated times for failing over. The second run with random read errors stalled before its answers could be checked.
