# Outages at the full peak, measured honestly

## The problem

The benchmark of 675d7b9a was gentler than real phones in an outage. Its wallets set `alone`, so none voided an expired payment's key. All its provers shared one key, which halves a gateway's cost of verifying. And it counted no calls.
a8643dba mended those three. `tally bench workloads/outage.toml` then stops every replica at 10,000 taps a second, for 12 s and later for 45 s.

## The runs

One virtual AMD EPYC with 32 hardware threads ran the cluster and the load, on a quiet host. The first two runs of 69ea078e had `--until 142`, and the third was whole.
**No run is valid**, since the generator was late in 19 seconds of each, and **every audit fails** on late outcomes. The audits' other counts were 0.

| 69ea078e | Target | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| First block after the short outage; after the long one, s | 2 | 3.7; 3.8 | 1.5; 1.9 | 1.5; 2.0 |
| p99 of taps 5 to 15 s after it, ms | 1,000 | 925; 7,786 | 573; 1,978 | 617; 2,495 |
| The busiest second's calls against calm | 2 | 3.2; 4.5 | 2.6; 5.1 | 2.3; 4.8 |
| "Expired": p50; p99, s | All in 5 | 7.2; 13.4 | 5.7; 8.5 | 6.0; 9.7 |
| The latest `failed`, s | 60 | Cut off | Cut off | 51.7 |
| Late outcomes | 0 | 301,189 | 224,573 | 238,560 |

We meant to alternate these with 675d7b9a, but its checkout has no `outage.toml`, and its three runs failed at once. So there is only this one pair, with `--until 142`. d7796294 has the gateways' later tuning.
**The old program ran its own gentler generator**, with no voids and one key for all provers. Both runs are invalid, and both audits fail on late outcomes alone.

| | 675d7b9a | d7796294 |
|---|---|---|
| Calm p99, ms | 520 | 506 |
| The second of the first commit, after starts at 32 and 125 s | 36; 130 | 32; 126 |
| Taps from 39 to 49 s: p50; p99, ms | 1,057; 12,281 | 359; 524 |
| Taps from 132 to 142 s: p50; p99, ms | 9,920; 10% unpaid | 533; 4,589 |
| Transactions a second then | 15,717 | 22,289 |
| Late outcomes | 394,065 | 233,160 |
| "Expired": p50; p99, s | | 8.2; 18.7 |
| The busiest second's calls against calm, after each outage | Not counted | 2.6; 6.4 |
| Seconds in which the generator was late | 58 | 15 |

Against 69ea078e, new taps were calm sooner, after 8 s. But "expired" came later and the calls rose, with up to 270,000 refusals a second.
We suspect 8e4c1e86, which refuses a back end's reads at the door. The generator's warm wallets make their account reads on such connections. We did not isolate it.

## What still misses

These seconds are from run 3 of 69ea078e, in thousands. The replicas started at 125 s.

| Second | Committed | Calls asked | Calls sent | Refusals to wallets | Handshakes | Busy threads: servers; generator |
|---|---|---|---|---|---|---|
| 18, in calm | 16 | 53 | 53 | 0 | 0 | 5; 9 |
| 124 | 0 | 94 | 98 | 45 | 2 | 6; 13 |
| 127 | 0 | 102 | 108 | 55 | 3 | 11; 14 |
| 129 | 143 | 151 | 186 | 85 | 4 | 11; 18 |
| 131 | 8 | 208 | 254 | 109 | 2 | 8; 21 |
| 133 | 23 | 152 | 175 | 10 | 7 | 9; 18 |
| 136 | 20 | 96 | 102 | 9 | 3 | 9; 16 |

- **During the outage the sampled seconds stay under twice the calm calls.** The clients add 4% to what is asked.
- **After it, the wallets ask for most of the excess.** About 250,000 payments have expired, and each wallet needs an account read to say so. Gateways refuse 85,000 to 109,000 of the wallets' calls a second, and those come again. We infer that most are these reads.
  Served perfectly, 250,000 reads in 5 s are by themselves 50,000 a second, and about 110,000 claims fall due beside them. So the targets of 5 s and of twice the calls conflict on this workload, unless a read that was sent during the outage is kept and answered after it.
- **The 5 s start before anything can be read.** The first block is dated 127.0 s, and the backlog of 170,000 commits at 128 to 130 s.
- **The machine is full.** The generator takes 18 to 21 of its 32 threads in the rush, and its claims are up to 2.8 s late. So these figures are a bound on the product, and no measure of it. The next run needs the load on another machine, by `--cluster`.

In an earlier run, on a host whose other tenants took about a quarter of the CPU time, the gateways ran out of connections. [The client's budget](client-budget.md) tells of that.
`flood.toml` ran once on that host, for 8 s and before db19e935 and 8e4c1e86. The p99 rose from 532 to 1,005 ms, in an invalid run. `twice-the-limit.toml` has not been run at full size.

## The generator with cold phones

On `cold-evening.toml`, 675d7b9a's generator collapsed before the servers did. These are runs of 20 s with a million wallets, on the same kind of machine.

| Generator | µs a transaction at 8,000 taps/s | At 10,000 | Unpaid at 10,000 |
|---|---|---|---|
| Honest, and otherwise as it was | 3,014; 1,592; 1,135 | 5,111 | 61% |
| With one queue for all delays, reused UDP sockets and no relay for unused connections. The client also got its budget | 1,382; 1,122; 1,032 | 3,828 | 53% |
| With an address for each phone. The gateways also got their doors, and the host was noisy | | 870, invalid | 0 |
| With sleeping shards, and more of them: 69ea078e | | **859, valid** | 0, at a cold p99 of 513 ms |

**We first mended the wrong thing.** A profile at 600 taps a second showed tasks, channels and sockets, and removing them gained 9% between the best runs.
The collapse was a cliff that no small run meets. All phones dialled from 127.0.0.1, and Linux searches 14,116 even ports before it tries an odd one.
Timed alone, `connect` took 22 µs with 13,000 connections to one port, and 895 µs with 14,200. From an address of its own it took 21 µs.

The floor below is an estimate from the counts of operations and their usual costs.

| For a transaction, with four phones in five cold | µs |
|---|---|
| Signing, and sealing or opening the note and the witness | 170 |
| Sealing about one datagram | 65 |
| A cold phone's own check of the headers | 80 |
| Eight packets, and the spare TCP connection | 80 |
| Two extra reads | 25 |
| **Floor** | **420** |

The generator takes twice that, on hardware threads that mostly share their cores. About two thirds of a shard's time is curve arithmetic. The processes that hold connections have a flat profile, in which only key agreement passes 5%.
Sharing the check of a header would save 80 µs, but a real phone cannot share it.

## The independent check's provers

Its timer provers shared the servers' cores, so a busy second stretched every proof. They now run at a higher priority. Cores of their own would stand idle most of the time, on a machine that has none to spare. We have not measured this change alone.
