# The country's evening, on a fleet that is sized by packets

[The first runs](three-regions.md) collapsed when the gateways' links ran out of packets. These come after changes to phones and gateways, on a larger fleet.

## The questions

One machine cannot answer them: the load alone takes 46 cores at 30,000 taps a second, and loopback has no limit of packets.

1. Does run 6's fleet of 18 gateways now hold 30,000 taps a second through the loss of the leader's region? It is the smallest that collapsed although its survivors had room for the calm load.
2. On a fleet whose links are half used in the spike, does the whole of `country.toml` meet its targets? If not, which role gives way first?
3. Does the independent check find any violation beside that run?
4. Does the evening hold with four reads in five from cold phones?
5. Does the scaler have the provers ready for an announced spike?

## The answers

**The target is missed.** The phones' storm is gone: all four runs with a cut paid every tap while the region was away.
But the full fleet collapsed when the region returned, and again in a spike with no fault. Both times the gateways left their mirrors for the replicas, whose links filled.
No run gave a wrong answer, and no run is valid by the benchmark's rule.

Waits are the cold phones' p99 in ms. "Calm" is from `payments.csv`, for taps from 20 s until about 2 s before the cut or the spike. The other columns are from `summary.json`.

| Run | Fleet; gateways | Zone a cut, s | Calm | As it goes | While gone | As it returns | Spike | Unpaid | Survivors | Late outcomes | Late seconds |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Target | | | 650 | 1,500 | 800 | 1,500 | 1,000 | 0.001% | 1.2 | 0 | 1% |
| 8 | Run 6's, for 100 s; 18 | 39 to 79 | 691 | 1,345 | 1,053 | 958 | | 0 of 2.9 million | 1.28 | 0 | 81 |
| 9 | `country.toml`; 54 | 90 to 150 | 851 | 2,083 | 1,066 | never | never | 42.7% | 1.98 | 6.8 million | 191 |
| 10 | `announced.toml`; 54 | None | 752 | | | | never | 25.8% | | 3.5 million | 114 |
| 11 | `cold-reads.toml`; 54 | 59 to 100 | 822 | 1,668 | 1,196 | | | 0 of 2.9 million | 1.73 | 1 | 35 |
| 12 | `evening.toml`; 24 | 125 to 185 | 773 | 2,191 | 1,265 | | | 0 of 5.3 million | 2.36 | 48 | 4 |

Run 8 is of b84ba2c5, a first form of [the phones' change](full-links.md) on top of 11e7f655. The others are of 16a0cbe7, and shared one set of machines. Late outcomes fail an audit, and no audit counted any other violation.

- In run 9 the leader's host kept it waiting, so it handed over to zone b at 29 s. **That cut therefore missed the leader.** The other three hit it.
- We left the cut out of run 10 after seeing run 9, to try the spike alone. Run 11 was shortened to fit the budget, and its region returned only as the load ended.
- Run 12 was to show the return without mirrors. Its cut came 35 s late, since we had queued it behind the release of spare machines, so the return fell after the load. Its replicas had 6 cores, and its load ran on the 27 machines that had lost the least time to their hosts in run 10.

[The independent client](../tests/independent/README.md) recorded beside all but run 11. It found nothing in runs 8 and 12. In runs 9 and 10 it found 18 and 39 breaches of its limits on time, and nothing else.

## The phones' storm

| All 18 gateways, each second | Calm | Worst after the cut | 10 s after it |
|---|---|---|---|
| Datagrams in: run 6; run 8 | 136,000; 124,000 | 263,000; 178,000 | 233,000; 134,000 |
| New connections: run 6; run 8 | 226; 37 | 27,700; 2,500 | 27,700; 1,100 |
| The busiest tunnel's thread, in cores: run 6; run 8 | 0.79; 0.69 | 0.99; 0.74 | 0.98; 0.70 |

These cover the first 10 s. The two runs had different hosts, and other changes lie between their builds, so [the small rig](full-links.md) is the measure of this change alone.

## The flight from the mirrors

A gateway [leaves a mirror](../docs/mirrors.md#what-gateways-ask-of-it) that is over a block behind, and uses the replicas. Nothing limits how many do so.
Mirrors get their blocks from those same replicas, so each gateway that leaves makes the mirrors later.

| Run 10, seconds | 220 to 238 | 243 to 245 | 245 to 247 | 247 to 252 |
|---|---|---|---|---|
| Sent by each of the three busiest replicas, MB/s | 83 | 179 to 187 | 334 to 420 | 463 to 553 |
| Sent by all nine mirrors, MB/s | 566 | 1,375 | 964 | 36 |

Three mirrors that we looked at were one block behind at 244 s, and three to five at 248 s. They took up to 82 ms to apply a block, and some were writing a checkpoint. We did not trace which delay came first.
One replica went from 600 reads a second to 201,000. The leader handed over for slow links at 248 s, and the lead was won five more times within the spike.
The best second committed 132,000 transactions, and the spike's mean was 68,500, of about 170,000 offered.

In run 9 the region's return set it off, at 30,000 taps a second. Gateways there served again within about a second, but their three mirrors were 500 blocks behind.
So 18 gateways turned to the three live replicas, which were also bringing two replicas and three mirrors up to date. Within 15 s zone b's gateways had left their mirrors too.
Each live replica then sent 390 to 505 MB/s, against 15 to 87 during the cut. That is nearly three times what the feeds and the calm reads add up to, and we do not know all of the rest.
The mirror that we followed had gained nothing after 30 s, and the returning replicas took 97 s. The spike then came on top.

In both runs phones retried until the generator had no cores left, and it never recovered. From 285 s of run 9 the independent client was served as in calm, while the generator's phones still timed out.
So the shares of unpaid taps overstate the harm.

**Our wrong guess** was that only the gateways' links had to be sized. We counted on mirrors to keep the feed off the replicas, and did not size the replicas for the case in which they do not.
More gateways also cost something in calm. A receipt took 377 to 387 ms at one of run 8's 18 gateways, and about 435 at one of run 9's 54, which also had mirrors and another build. The busiest replica's tunnel went from 0.52 of its thread to 0.75.

No change was tried, since the code was final. We would next try these, on one machine with capped links:

- Let a replica bound the feeds and reads that it serves to gateways whose zone has mirrors, and send to replicas and mirrors first.
- Let a gateway keep a mirror's feed while only the mirror's ledger is behind, and let reads wait there for a few blocks.
- Keep a returning region's gateways out of service until one of its mirrors serves.

## The variants

**The scaler** had 5,400 fixed provers beside it. By 200 s 10,742 served, which was 40 s before the spike, and the pool made 182,000 proofs in its best second.
It took the first 20 s of the schedule for a trend, and so ordered about 1,600 nodes too many, which it stopped before they joined. The spike's own climb made it order up to its limit.
One payment of the 131,929 that were told "accepted" expired, 44 s into the collapse.

**Cold reads** held at 90,000 reads a second, with waits like those of run 9. In all, 11,116 reads failed, which is about 0.13%. The one late outcome was 28 ms late, for a tap 1.6 s after the cut.

## Sizing the fleet

In run 3, 21 gateways tipped as the spike passed 80,000 taps a second, so one of these links carries about 3,800 taps a second, with their claims and reads. The machine then used 4 of its 8 cores.
The limit is one thread of the tunnel, so two machines of 4 cores carry twice what one of 8 does, for the same price.

| Load | Gateways that serve | Taps a second at each | Share of the limit |
|---|---|---|---|
| Run 6 with a region gone, which collapsed | 12 of 18 | 2,500 | 66% |
| Run 3 with a region gone, which collapsed | 14 of 21 | 2,140 | 56% |
| Run 7 with a region gone, which held | 24 of 36 | 1,250 | 33% |
| The new fleet with a region gone | 36 of 54 | 830 | 22% |
| The new fleet in the spike | 54 | 1,850 | 49% |
| The spike with a region gone, which the workload does not ask for | 54 of 81 | 1,850 | 49% |

Each gateway takes the whole feed, which is 24 MB/s in the spike, so nine mirrors each feed six gateways.
A replica's disk has 23.9 GiB free. Run 7 wrote about 500 bytes for a transaction, so the 28 million of this run take 13 GiB. An account takes 64 bytes in the genesis, 80 in a checkpoint and 80 more while that is rewritten.
That leaves room for 50 million accounts, of which 20 million are idle.
A gateway in run 7 took 108 bytes of its machine's memory for each account. [The manual](../docs/regions.md#sizing-for-a-country) uses these figures.

## What is left

- The flight from the mirrors is open, as region-4. So 100,000 taps a second have never been carried, and a region's return under load has held only without mirrors.
- While a region is gone, cold phones have a p99 of 1.05 to 1.27 s, where warm ones have 765 to 864 ms. Listeners' notices have a p99 of about 30 s in the first 10 s. Of the listeners, 98% are in the background.
- In run 12 one gateway's host withheld half of its 4 cores. From 135 to 147 s its receipts took 4.0 s on average, against 0.5 to 0.6 elsewhere. The 19 late outcomes that we read all fall in those seconds. It sent wallets away from 132 s, took some back, and refused them all from 144 s. Its last receipts took 7 s.
- The three most starved survivors of that run were also the three idlest, with 5,700 to 9,000 calls a second. The other 13 had 10,200 to 13,300, which is still more than a fifth apart.
- Hosts withheld up to 5 of a load machine's 8 cores for a whole run. Waits count from a tap's scheduled time, so a late generator adds to them. Choosing machines by 90 s under load may be why run 12 had only four late seconds.
- Not run: cold reads in the spike, more than 50 million accounts or 100,000 listeners, a store for backups, and packets of 1,500 bytes.
