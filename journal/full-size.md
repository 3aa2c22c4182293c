# The full size again, on separate machines

## The problem

The payrolls, the triple peak, the whole path and its overload had no valid figure, or none since the code that they test had changed. The crowd of 500,000 had
[failed twice](failures-in-three-zones.md#500000-listeners-two-failures), and has [its own entry](crowd.md).

## The set-up

d92b42f, in three zones 10 ms apart, with 9 million funded accounts and timer provers. Replicas have 8 cores unless a row says 4, other servers 4, and load machines 8.
They are virtual, their hosts took up to a fifth of some machines' time, and their packets go through a tunnel on their own cores. On a busy gateway's machine
the gateway took 1.2 cores and the rest, mostly that tunnel, 1.5. Every run is listed, and each row is one run.

## Payrolls

`payrolls.toml` at full size and length, with replicas of 4 cores, 3 gateways, 3 dispatchers and 1,002 provers. Both audits were clean, with every tap paid.

| Load machines | Bystanders' p99; in the worst 10 s, ms | A payroll's last receipt, ms | Valid |
|---|---|---|---|
| Before [claims were paced](payrolls.md) | 2,065 in the worst 10 s | | Yes |
| 7 | 568; 621 | 1,274 | No: late in 2 seconds, as the claims landed |
| 15 | 597; **721** | 1,205 | Yes |

So most of the slowdown is gone, and some is left. In the valid run the second payrolls were the worse, which is the other way round from before.

## The triple peak

`triple-peak.toml` at full length, with 33,000 reads/s and 3 dispatchers. The target is 50,000 transactions/s at a p99 of 650 ms.

| Gateways; replicas' cores; load machines | Transactions/s | p99; worst 10 s, ms | Verdict |
|---|---|---|---|
| 3; 8; 9 | 55,106 | 631; 653 | Clean. Invalid: late in 3 seconds |
| 3; 4; 15 | 54,741 | **3,388; 7,760** | Valid. **4 taps unpaid, and 1 outcome late** |
| 6; 4; 15 | 55,158 | 583; 612 | Valid and clean |

Three such gateways are too few: their machines were 63 to 73% busy, and the load was uneven, at 12,000, 16,000 and 27,000 a second. At second 81 of the second run one called itself slow for 2 s.
The others had no room for its wallets, and shedding went on for 17 s. So a network at four fifths of its limit can be tipped over by one gateway's rest. We did not mend that:
the [comparison with the median](crowd.md) changes nothing for three gateways.

## The whole path

`triple-peak.toml` with a higher rate and no extra reads, for 70 s, on 9 gateways, 6 dispatchers, 900 provers and 15 or 16 load machines. Every tap was paid, with clean audits.
The target is 150,000 a second at 700 ms, and it is **missed by 10 ms**.

| Taps/s; slots a prover | Transactions/s | p50; p99; worst 10 s, ms | Valid |
|---|---|---|---|
| 85,000; 48 | 138,516 | 522; 718; 767 | Yes |
| 94,000; 64 | **152,530** | 502; **710**; 755 | Yes |
| The same, with no delay between the zones | 152,824 | 492; 704; 791 | No: late in 1 second |

We had expected the zones to be the missing 10 ms, and they are hardly that. Nor is the pool, whose queue took 1 ms and whose proofs 218. What grows with the rate is the `commit` stage, from a batch to its
receipt: a mean of 135 to 176 ms here, and about 110 in [the crowd's run](crowd.md) at 17,000. At 138,000 a replica took 23 to 35 ms to apply a block, and the log 18 ms to commit an entry. The rest we did not split.
Every gateway gets every block whole, so we suspect that burst in the replicas' tunnels. No thread that we sampled was over two thirds busy.

Earlier runs were invalid with 8 load machines. These kept each of the generator's threads to about 40% of a core, with `--shards 7`.

## Over the limit

Deadlines are 8 s. The rate is the mean of the plateau, which lasts 20 and 30 s.

| Gateways; dispatchers | Offered, transactions/s | Committed | Worst second | Outcomes late | Valid |
|---|---|---|---|---|---|
| 3; 2, with replicas of 4 cores | About 100,000 | 65,907 | 48,000 | 14 | Yes |
| 8; 6 | About 260,000 | **175,160** | 145,000 | **3,222** of 5.9 million | No: late in 4 seconds |
| 8; 6, [before the window](shedding.md) | 290,000 | | 27,000 | 279,000 | No |

The collapse is gone, and the rate grows with the machines: 22,000 for each gateway in both. Offers count the claims that the taps would bring. Both audits fail on late outcomes, and on nothing else.

- All 20 late payments that we looked at had **committed**, and their wallets learned it 5 to 8 s later, most of them only after their deadline. We guess that a copy was shed and told to stay away while the first went on, as
  [accepted payments once were](shedding.md#what-we-got-wrong-with-the-window). Only 3 of the 20 had heard "accepted". It has since been [mended on one machine](late-outcomes.md).
- With 8 gateways, 53,000 to 90,000 reads waited at six of them, while the replicas served 109,000 a second. With 3, under 2,000 did.
- Shedding is uneven. Two of the 8 refused 42,000 and 30,000 calls a second and committed 12,000 and 16,000, while two refused almost none and committed 21,000 and 31,000.
- 21 of 56,313 payments that heard "accepted" did not commit, and 1 of 15,485.

## The ledger alone

`bench-ledger --wait-ms 400` for 30 s, with the crowd's two changes, on 3 replicas with their stores, and 9 gateways, in three zones, made 359,933 a second. The machines' time ran out during its audit, so we have
**no audit and no p99**. It is shorter than the runs that made 329,000, on other hosts, and shows no gain. The target of 400,000 is still missed.

## Not run here

The surges need the benchmark's own scaler, and the large ledger its own checkpoint and 46 GB of disk. Neither works with `--cluster`.
