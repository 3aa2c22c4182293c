# The final timings of 0.5.0

This holds every run behind the first sections of [the manual's figures](../docs/performance.md), in the order in which they were made. None was left out.

Each section had a fresh virtual AMD EPYC with 32 hardware threads and 128 GiB, which ran nothing else. Its host had other tenants, so the tables say how long the machine's CPUs waited for the host, summed over all 32.
The two programs ran in turn, the old one first, and each ran its own generator. 025f967 is the first commit that did the main job, and 675d7b9a is release 0.4.0. A cell lists the runs in order.

## The ledger alone

`tally bench-ledger --accounts 3000000 --seconds 20 --gateways 4 --wait-ms 400`, with the default store. Every audit was clean.

| | 675d7b9a | 11e7f655 |
|---|---|---|
| Committed a second | 242,171; 229,148; 240,990 | 223,694; 255,469; 226,216 |
| Refused a second | 0; 0; 0 | 9,518; 22,152; 9,186 |
| p50, ms | 472; 462; 469 | 440; 360; 424 |
| p99, ms | 904; 779; 921 | 1,489; 2,143; 1,268 |
| The longest wait, ms | 1,126; 869; 1,130 | 5,592; 6,411; 5,478 |
| The best second, thousands | 354; 354; 348 | 289; 313; 289 |
| The worst second, thousands | 123; 116; 112 | 100; 169; 113 |
| Gateways' µs for a transaction | 34.4; 32.8; 33.8 | 37.3; 38.0; 37.6 |
| Replicas' µs | 36.1; 32.3; 32.4 | 35.2; 37.0; 36.9 |
| Wait for the host, s | 4.7; 1.0; 2.3 | 3.0; 1.9; 1.0 |

The target was to be no slower, and **it is missed**. The median is 6% lower, though the ranges overlap, and the tail is plainly worse. We did not trace the refusals.
In five of the six runs the rate sagged part of the way through. Our guess is the one disk, which three replicas and their store share.

## Against the first version

`tally bench workloads/evening-peak.toml --until 45`. Every run was valid, had a clean audit and paid all of its 394,600 taps. Each role's CPU is for the whole run.

| | 025f967 | 8a8ba0c2 |
|---|---|---|
| Transactions a second | 16,702; 16,731; 16,703 | 16,952; 16,940; 17,098 |
| Ordinary p50, ms | 485; 474; 478 | 353; 352; 352 |
| Ordinary p99, ms | 808; 797; 800 | 511; 510; 511 |
| The worst 10 s, ms | 817; 811; 815 | 516; 514; 515 |
| Phones' claim p99, ms | 814; 803; 806 | 715; 715; 716 |
| Gateways' CPU, s | 204.2; 199.5; 201.8 | 55.9; 54.2; 55.5 |
| Replicas' | 244.8; 234.8; 238.9 | 61.9; 58.4; 59.9 |
| Dispatchers' | 101.6; 98.9; 101.1 | 26.3; 25.9; 26.0 |
| Wait for the host, s | 33.5; 1.2; 9.0 | 0.9; 1.0; 1.1 |

After each run of 8a8ba0c2, a ramp found the limit of two gateways that share one hardware thread:
`taskset -c 1-31 tally bench workloads/twice-the-limit.toml --pin gateway=0 --set 'rate=[[0,4000],[18,13000]]' --set give_up_s=5`.
Seconds 10 to 15 committed 14,544, 14,170 and 14,730 a second, and refusals began in second 12 or 13. All three were valid, with clean audits.
