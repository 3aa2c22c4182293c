# The figures of releases 0.1.0 to 0.3.0

These stood in the manual until 0.5.0, which has [its own](final-timings.md). They are kept because several were measured on separate machines, and not again.
Wallets set `alone`, so they never voided a key, and all provers shared one key. The runs on separate machines predate 0.3.0's last changes to shedding and to the pool's links.
Those machines were virtual, their speeds differed by up to two times, and their network used their own cores. A single figure is one run.

## Through one failure

The evening peak, 17,400 transactions/s from 3 million wallets, with a tenth of the phones cold and 10,000 listening. Each of three zones, 10 ms apart, has a replica, a gateway, a
dispatcher and 500 provers, on separate machines. Each fault lasts a minute. A machine that vanishes is cut off, and then stops.

Each cell is the worst p99 in ms of three such runs and one with 5 replicas and 12 gateways: for taps in the fault's first 10 s, then for the rest of it.

| Fault | Target | Ordinary | Cold | Notice (target 1,500) |
|---|---|---|---|---|
| The leader vanishes | 900; 850 | 790; 552 | 801; 559 | 755; 518 |
| A gateway vanishes | 1,000; 850 | 812; 563 | 817; 735 | 801; 513 |
| A zone vanishes | 1,200; 850 | 919; 578 | 884; 806 | 910; 545 |
| A gateway is on 10 Mbit/s, 100 ms away | 1,500; 850 | 1,090; 562 | 806; 744 | 1,125; 514 |
| A gateway loses 20% of its packets | 1,500; 850 | 974; 564 | 1,098; 767 | 1,046; 520 |

The worst 10 s of a run, wherever they start, had an ordinary p99 of 1,091 ms. With no fault, for 20 minutes, the p99 was **539 ms**, 541 ms for cold phones and 548 ms in the worst 10 s, and notices took 500 ms.
One round trip, the proof and the wait for a block alone make a p99 of about 490 ms. [The journal](failures-in-three-zones.md) compares release 0.2.0.

## Tallyway's evening on one machine

One virtual AMD EPYC with 32 hardware threads runs 3 replicas, 2 gateways, 2 dispatchers, the provers and the load. Scaled runs have 8 cores. [The journal](against-447d41e.md) has each run.

| `real-phones.toml --until 130`, one pair | 0.2.0 | A build before 0.3.0 |
|---|---|---|
| Ordinary p50; p99; worst 10 s, ms | 363; 523; 528 | 365; 525; 531 |
| Cold p99; notice p99, ms | 526; 483 | 528; 484 |
| Claim lag p99 of phones; of the busiest merchant, ms | 724; 378 | 728; 384 |
| Servers' CPU for a transaction, µs | 325 | **365** |

Three pairs at full length and a quarter of the load had the same waits, and 8 to 16% more CPU.

| Worst 10 s of three runs in turn: p99, ms | 0.2.0 | A build before 0.3.0 |
|---|---|---|
| `gray-faults.toml --scale 0.3` | 1,358 | 1,043 |
| `faults.toml --scale 0.3` | 1,308 | 933 |

| `tally bench workloads/...` | Measured |
|---|---|
| `surge.toml --scale 0.15`. [surge.png](../docs/surge.png) draws release 0.1.0's | A p99 of 59.1 s, with at least 98.3% of the slots in use and 0.05% of proofs wasted |
| `surge.toml --scale 0.3 --set give_up_s=15` | 0.18% of proofs wasted |
| `expected-surge.toml --scale 0.3` | A p99 of 512 ms in the worst 10 s, on 164 of 300 provers on average |
| Twice the limit of [one narrowed stage](shedding.md), mostly invalid runs | It commits 99% of the pool's limit, and 74% of the followers' links' |
| `evening-peak.toml` for 100 s, while every key is replaced and the replicas go from 3 to 5 and back | A p99 of 728 ms, and 964 ms in the worst 10 s, in the worst of three runs |

## Throughput

`tally bench-ledger --accounts 3000000 --wait-ms 400` for 60 s, on separate machines: replicas of 8 cores with their stores' folders removed, and 9 gateways.

| The ledger alone | Transactions/s | p99, ms |
|---|---|---|
| Target | 400,000 | 1,000 |
| 3 replicas, two runs | 329,216; 326,593 | 804; 927 |
| 5 replicas | 342,587 | 850 |
| 3 replicas on links of 40 to 70 MB/s, the best and worst of three runs | 355,791; 118,853 | 903; 771 |
| `--rate 170000` for 45 s, with the leader frozen, which stopped receipts for 460 ms | 168,636 | 512 |
| `--rate 300000` for five minutes, not audited | 292,600 | 1,503 |

On one machine, for 45 s with four gateways and no store, three runs in turn gave 281,000 to 328,000/s at a p99 of up to 805 ms, and release 0.2.0 gave 306,000 to 324,000 at up to 880.
More machines do not raise this: every replica judges every transaction, and its cores are the limit ([the journal](lanes.md)).

| [The whole path](full-size.md), on separate machines in three zones | Measured |
|---|---|
| 9 gateways, 6 dispatchers and 9 million wallets, for 70 s | 152,530 transactions/s at a p99 of **710 ms** (target 700) |
| `triple-peak.toml` on 6 gateways | 55,158/s at a p99 of 583 ms. On 3, the worse of two runs had **3.4 s** |
| `payrolls.toml` | Bystanders' p99 is 721 ms in the worst 10 s |
| 3 gateways, offered 100,000/s; 8, offered 260,000 | 65,907/s; 175,160, **invalid**. Audits **fail**: 14 and 3,222 outcomes came late |
| [A crowd](crowd.md): 500,000 listening, 98% in the background, other phones cold, and one of 54 gateways killed | Cold p99 **586 ms** (target 550), notices 543. **Invalid**: the generator was late in 13 seconds |

A gateway of 4 cores carries 22,000 to 45,000 transactions/s, and a dispatcher about 110,000 with provers of 64 slots.

## Provers that really work

1,000 provers, each on its own core, carried 4,221 transactions/s for 125 s, which is 84% of what they can. Ten were killed each second, and a fifth were cut off for 30 s.
The p99 was 518 ms, and 549 ms in the worst 10 s. During the cut, claims waited up to 7 s.

## What users call

`python3 crates/wallet/store/timings.py target/release/tally --notes 100000`, on loopback on a busy machine, so trust these only to a factor of two.

| With 100,000 payments | Seconds |
|---|---|
| `wallet payout`; claiming them all | 1.8; 1.4 |
| `history --csv`; one page over HTTP | 0.34; 0.009 |
| Python's `pay_many` of 0.4.0, which took any number | 4.7 |

## Not measured again since 0.2.0

| | Measured |
|---|---|
| A cold phone with UDP blocked (`--block-udp`) | A p99 of 849 ms |
| `blackouts.toml` | Receipts stopped for at most 2.8 s, in an invalid run |
| `races.toml`; `slow-phones.toml` | An ordinary p99 of 529 ms; every tap paid, at a p99 of 27 s |
| `wallet pay` from a new process | 0.29 s, or 0.47 s over a 200 ms link |
| Restoring 1,000 transactions over a 200 ms link | 1.1 s |
| 20,000 payments through `wallet serve`, from 8 workers | 3.7 s |
| Release 0.1.0: 30 million accounts and a billion spent notes | 8.2 GB a replica, a restart in 8 s, and the same waits |
| Release 0.1.0: `heavy-reads.toml` | 99,995 reads/s beside the peak |
