# The country's evening on separate machines

## The questions

[Regions](regions.md) have run only on one machine, at up to 900 taps a second. `country.toml` asks for 30,000, and then 100,000.
One machine of 32 cores cannot answer that. Its generator alone takes about 800 µs for a transaction, which is 41 cores for the evening.
Its regions are also a proxy, which closes no path to a phone and loses no packet, so TCP never backs off there.

1. Does the recipe in [many-machines.md](../docs/many-machines.md) work at all, and what does a real cut do that a frozen process does not? A tenth of the load answers that.
2. At 30,000 taps a second, are the cold phones' waits within their targets in calm, as the leader's region goes, while it is gone and as it returns?
3. Do the survivors' loads stay within a fifth of each other? On one machine they reached 1 to 1.49, and nobody knows why.
4. Only if those hold: which role gives way first on the way to 100,000?
5. Three runs at 30,000 then collapsed after the cut, the last with every gateway's network at its limit of packets. Does the evening hold on twice as many gateways?

## The answers

[Later runs](country-again.md) follow a change to phones that ended the storm below.

The recipe works, and 10,000 taps a second go through the loss of the leader's region with none unpaid.
**At 30,000, three runs of four collapsed after the cut. The fourth held, and missed every target for waits. The spike to 100,000 collapsed in its only run.**
What gives way first is the gateways' network, which the phones' own retries then fill.

Every row is one run of [the rig](../docs/many-machines.md), on virtual machines whose network is a tunnel that takes their own cores. Hosts withheld up to 4 of a machine's 8 cores, and that varied by the minute.
The large runs had 30 million accounts, no idle ones, and no store for backups. Waits are the cold phones' p99 in ms. "Calm" is the median second before the cut, of cold and warm phones together.

| Run | Build | Taps/s | Machines; gateways | Calm | As it goes | While gone | As it returns | Unpaid | Survivors | Late seconds |
|---|---|---|---|---|---|---|---|---|---|---|
| Target | | | | 650 | 1,500 | 800 | 1,500 | 0.001% | 1.2 | 1% |
| 1 | 27e21e2c | 6,000 | 17; 6 | 598 | 1,697 | 838 | 823 | 0.002% | 1.04 | 3 |
| 2 | 5ee93841, traced | 30,000 | 38; 9 | lost | never | never | never | 29.6% | 1.43 | 159 |
| 3 | 0bca2540 | 30,000, then 100,000 | 97; 21 | 747 | 8,398 | never | never | 36.6% | 10.45 | 218 |
| 4 | 46ca7998, traced | 10,000 | 21; 6 | 589 | 1,480 | 898 | 1,065 | 0 | 1.07 | 3 |
| 5 | 0bca2540 | 10,000 | The same | 588 | 1,232 | 880 | 1,303 | 0 | 1.12 | 0 |
| 6 | 46ca7998, traced | 30,000 | 57; 18 | 674 | never | never | never | 8.8% | 4.21 | 113 |
| 7 | 8b52effa | 30,000 | 75; 36 | 878 | 3,954 | 1,206 | 1,670 | 5 of 5.3 million | 1.62 | 110 |

**Only run 5 is valid.** Runs 4 and 5 lasted 45 s, with a cut of 22 s. A traced build had extra log lines, and 46ca7998 was built before its last rebase.
The audits of runs 1, 4, 5 and 7 are clean. Those of runs 2, 3 and 6 fail with 1.5, 6.1 and 0.4 million unresolved payments, and count no other violation.

The independent wallet stories found no violation in 5,137 commands beside run 3, or in 2,291 beside run 7.
Beside run 2 they found a shop's balance 56 too high. A story that left out a repeated sale gives just that, and 4a3bf1ba mended it, but that run's record was lost, so the cause is not proved.

## Why it collapses

| A surviving gateway in run 6, each second | Calm | 3 s after the cut | 5 s after |
|---|---|---|---|
| Datagrams in | 7,100 | 46,100 | 30,200 |
| Datagrams out | 11,500 | 77,900 | 48,000 |
| New connections | 8 | 1,200 | 2,800 |
| The tunnel's busiest thread, in cores | 0.72 | 0.95 | 1.00 |

The loss of a third of the gateways should add a half. Other survivors that we looked at took two to three times their calm packets, and 11 of the 12 had that thread at 0.95 or more. No socket dropped a packet, and no server was short of cores.

During the failover's stall, phones probe, repeat their requests, scout further gateways and copy their payments. Once the link is full, acknowledgements are late, and a phone that hears none opens a session.
Handshakes went from about 130 to 24,000 a second. A trace of one in 64 showed that most came from phones that had heard no datagram from any gateway, which to them looks like blocked UDP.
[The budget](client-budget.md) bounds a client's calls, but not its probes, repeats and dials, and every cold phone starts with a fresh one.

The generator adds a second loop, which real phones would not have. Its phones share threads, and in runs 2 and 3 they never caught up again, even after the last tap.
So the shares of unpaid taps overstate the harm. The storm is not the generator's, though: in run 6 it had lasted 5 s before the phones' threads were 100 ms late.

In run 3 the spike set off the same storm with no fault, at 93,000 taps a second. The best second committed 91,000 transactions. Replicas then took about 2 cores each.

| Tried | Result |
|---|---|
| A phone waits for its outcome by datagram (00454542) | Kept, but run 3 stormed all the same. **Our wrong guess:** the gateway's lane of outcomes rose with the handshakes in run 2. It also counts payments that are sent again on a new session, and wallets in run 3 mostly asked for under 1,000 outcomes a second |
| A phone that was just answered gives a late datagram more time (46ca7998, removed by a503b984) | 6,124 handshakes during the cut in run 4, against 7,642 in run 5, and no better waits. It did not save run 6 |
| Twice the gateways, of 4 cores each (run 7) | The tunnels stayed near 0.6. Handshakes peaked at 6,200 and fell again. That run also had a newer build |
| Choosing quiet machines by a test of 15 s | Not kept. Machines with 0.02 and 0.37 cores withheld in the test had 1.12 and 2.11 a minute later |

None of these removes the loop. [Phones now back off before they dial](full-links.md).

## The failover

In run 2 the new leader took 730 ms from its election to its first grant. We first blamed a binary search of the follower's log, but openraft uses the follower's hint.
The leader opens up to three streams in a row to a follower that lacks an entry, and each waited a round trip to open before it sent anything. The simulation hid that, since its streams opened at once.
They now take a round trip there, and entries wait only after an attempt that brought no reply (f30231a8).

| From the fault to a commit, simulated: mean; worst of 12 | Before | After |
|---|---|---|
| The leader's region is lost | 591; 743 ms | 488; 607 ms |
| A needed follower also lacks the last entry | 613; 754 ms | 512; 605 ms |
| After stutters | 846; 1,004 ms | 752; 871 ms |

In run 3 the new leader served within 100 ms of its election. We do not know whether its followers lacked as much as those of run 2.

## What is left

- While a region is gone, the p99 is 840 to 900 ms even at a light load, where warm phones have 650 to 700. A third of cold phones first try a dead gateway, and in run 1 the far region's gateways took 438 ms against the leader's 368. An earlier copy would gain about 50 ms by our arithmetic, but would feed the storm.
- Survivors were even in the three small runs, one of them before a dispatcher was judged by its own zone's provers. So that change's gain is not measured. In run 7 some gateways lacked nearly half their cores, and clients are meant to leave those.
- In run 3, a gateway on a starved host took up to 12 s for a receipt, because it fell behind the feed, and never sent its wallets away. Another shed 3,500 calls a second as `POOL_FULL`, which keeps phones there.
- Run 7 had calm seconds with a p99 of up to 8 s, and a returning replica took 38 s to catch up. Neither is traced.
- One late thread on any load machine makes a second late, so a valid run on dozens of shared machines may be out of reach.
- `cold_calm` includes the taps that were under way when a fault began, and a merged run's CPU for a transaction counts only the first load machine.
- Not run: cold reads, the scaler's spike, idle accounts, and packets of 1,500 bytes.
