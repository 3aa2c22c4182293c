# The table of where the time goes, from one command

## The problem

[The table of 0.6.0](where-0.6.md) was put together by hand. `lab/fleet` sampled machines, and not processes. It dropped the histograms' buckets, so it could give no p99, and it knew only a machine's
total bytes. A run on one machine had no samples at all. And `lab/fleet/rehearse`, the only way to try the rig without borrowing machines, had been failing since the notary came, because nothing ran it.

## What it does now

`lab/fleet/table FOLDER FROM UNTIL` prints the whole table. It reads the same samples from 144 machines as from one, because its unit is a node's process, with its machine's figures beside it.

| Question | Options | Chosen |
|---|---|---|
| Packets by purpose | A capture on each machine; counters in each server; `ss`; the kernel's counters of each connection, through netlink | Netlink. A capture costs the cores that are being measured. A server cannot count acknowledgements or how its writes were cut, which were half of the packets. `ss` is one more program to install and to parse |
| Which end counts | Both, joined afterwards; the end that dialled | The end that dialled. It knows the other's role from the address, so each machine adds up its own, and a load machine's 20,000 connections become four numbers |
| "Waiting, and for what" | Guess from idle time; the scheduler's own count | `schedstat` says how long a thread was ready and had no core. That tells a starved node from an idle one. What an idle one waited for is in the phases |
| Why the last were last | Print the figures; name a cause | It names one of four causes by comparing a gateway with the median one, and prints the figure that decided it |

It tells purposes apart only by the pair of roles. Batches, watches and reads share one row, since they share a port.

## Checks

- On 0.6.0 at 705 transactions a second, it counted 1.86 datagrams a transaction from phones and 3.12 to them. Packet captures of the same workload had given 1.84 and 3.12.
- A test sends 1,000 bytes one way and 30 back, and finds those numbers. The offsets in `tcp_info` were taken from memory, so that test came first.
- The limit is computed from the workload's round trips. For `[50, 200]` ms and a majority 30 ms away, a test holds it near the 357 and 518 ms that were counted by hand.

## What went wrong

- The first samples left out empty buckets to stay small, and so lost the lower bound of the next one. A bucket's name now holds both bounds.
- The proof's median read 225 ms where the mean was 207, since one bucket ran from 200 to 250. The buckets around a payment's phases are now finer.
- `rehearse` failed because replicas on loopback addresses count as one machine's, and look for a shared notary beside their folders. The product was right to refuse. The rehearsal now shares that folder, and runs in CI.
