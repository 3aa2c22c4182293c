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

## The old workloads with faults

The time did not allow whole runs. So four networks ran at once, on 8 hardware threads each and one disk, with `--scale 0.3 --set give_up_s=10`. The races and the payrolls took turns on the fourth.
Every audit was clean, and every tap was paid. The CPUs waited 1.1 to 2.6 s for the host in each round. A dash means that the run was valid.

| Workload | Program | Ordinary p99, ms | Worst 10 s, ms | Longest stall, ms | Servers' µs | Late seconds of an invalid run |
|---|---|---|---|---|---|---|
| `faults.toml --scale-time 0.25` | 675d7b9a | 563; 557; 549 | 694; 683; 681 | 297; 284; 284 | 366; 345; 340 | -; -; - |
| | c9e429ad | 551; 558; 563 | 696; 690; 705 | 230; 314; 322 | 359; 369; 369 | 7; -; 3 |
| `gray-faults.toml --scale-time 0.3` | 675d7b9a | 713; 629; 721 | 899; 871; 898 | 273; 281; 333 | 319; 302; 300 | -; -; - |
| | c9e429ad | 735; 711; 709 | 902; 858; 864 | 346; 225; 268 | 312; 317; 319 | 2; -; - |
| `silent-gateway.toml --scale-time 0.5` | 675d7b9a | 2,887; 2,847; 2,871 | 3,181; 3,234; 3,143 | 243; 203; 199 | 395; 380; 376 | -; -; - |
| | c9e429ad | 2,854; 2,851; 2,831 | 3,285; 3,325; 3,290 | 120; 235; 249 | 382; 397; 396 | 2; -; - |
| `races.toml` | 675d7b9a | 513; 510; 510 | 525; 519; 518 | 83; 85; 52 | 321; 314; 310 | -; -; - |
| | c9e429ad | 508; 511; 511 | 514; 525; 521 | 106; 84; 67 | 327; 329; 337 | -; -; - |
| `payrolls.toml --until 45` | 675d7b9a | 558; 518; 512 | 621; 560; 548 | 67; 116; 78 | 420; 393; 406 | 2; 3; 2 |
| | c9e429ad | 583; 518; 528 | 725; 554; 579 | 73; 55; 73 | 436; 437; 425 | 3; 2; 2 |

The waits are much the same. The new generator is late more often in faults, and we did not find why.

## The evening, warm and cold

These and the outages shared one machine, whose host was busy. Each round played the evening peak, then the cold evening, then the outage.
The CPUs waited 54, 26 and 62 s in the old program's rounds of 338, 146 and 146 s. They waited **287, 62 and 571 s** in the new one's, of about 393 s each. We cannot tell in which part of a round.

| `evening-peak.toml --until 45` | 675d7b9a | 16a0cbe7 |
|---|---|---|
| Transactions a second | 16,943; 17,076; 16,931 | 16,954; 16,947; 16,956 |
| Ordinary p50, ms | 355; 352; 351 | 354; 353; 370 |
| Ordinary p99, ms | 514; 510; 510 | 512; 512; 546 |
| The worst 10 s, ms | 517; 514; 514 | 516; 515; 582 |
| Phones' claim p99, ms | 718; 714; 714 | 716; 716; 753 |
| The busiest merchant's claim p99, ms | 378; 372; 372 | 372; 373; 401 |
| Its notice p99, ms | | 423; 422; 474 |
| Servers' µs for a transaction | 209; 192; 188 | 201; 203; 226 |
| Gateways' part | 78; 76; 74 | 83; 83; 96 |
| Replicas' part | 92; 78; 77 | 81; 82; 89 |
| Dispatchers' part | 39; 37; 37 | 37; 38; 41 |

Every audit was clean, and every tap was paid. The third new run is invalid, with 2 late seconds.

| `cold-evening.toml --until 35` | 675d7b9a | 16a0cbe7 |
|---|---|---|
| Transactions a second | 4,570; 4,096; 4,059 | 16,509; 16,520; 16,512 |
| Unpaid taps, % | 58; 54; 58 | 0; 0; 0 |
| Ordinary p99, ms | Unpaid | 514; 514; 523 |
| Cold p99, ms | Unpaid | 524; 524; 534 |
| Notice p99, ms | Unpaid | 478; 492; 501 |
| Servers' µs for a transaction | 476; 500; 496 | 335; 336; 355 |
| Gateways' part | 236; 247; 244 | 202; 202; 218 |
| The generator's µs | 6,261; 6,942; 6,965 | 649; 650; 682 |
| Late outcomes | 143,393; 128,874; 141,487 | 0; 0; 0 |

The new runs are valid, with clean audits. The old generator was late in 46 to 48 seconds of each run, so **the old column measures that generator, and says nothing of the old servers**.

## Outages

16a0cbe7 played the whole of `outage.toml`, with its 1,980,724 taps. All three runs are invalid, and their audits fail on late outcomes alone.

| | After 12 s | After 45 s |
|---|---|---|
| The first block, ms | 1,031; 1,001; 1,151 | 1,269; 1,348; 1,272 |
| Calm after that, ms | 969; 999; 1,849 | 16,731; 6,652; 6,728 |
| New taps' p99, ms | 522; 522; 522 | 14,258; 596; 743 |
| Calls against calm | 1.40; 1.37; 1.41 | 2.46; 2.09; 2.44 |

| In the whole run | |
|---|---|
| Late outcomes | 108,949; 268; 2 |
| The same with no outage excused | 108,949; 1,362; 2 |
| "Expired": p99, ms | 6,357; 3,903; 4,089 |
| "Expired": the latest, ms | 13,019; 4,555; 5,982 |
| `failed`: the latest, ms | 55,828; 44,207; 44,556 |
| Unpaid taps, % | 14.4; 14.0; 14.0 |
| The generator's late seconds | 25; 6; 12 |

The generator was late in seconds 33, 34 and 126 to 129 of every run, which is the rush and not the host. The worst run was not in the round that waited longest for the host, so we cannot put it down to the host alone.

675d7b9a ran only once, with `--until 145`, to save time. Its generator was late in 64 seconds, 32% of the taps went unpaid, and 301,258 outcomes were late.
Taps in seconds 38 to 48 had a p99 of 7,956 ms. Those in seconds 131 to 141 had a median of 14,079 ms, and 23,824 of 100,078 went unpaid.

## Twice the gateways' limit

`taskset -c 1-31 tally bench workloads/twice-the-limit.toml --pin gateway=0 --set 'rate=[[0,4250],[6,4250],[6.1,17000],[24,17000],[24.1,4250],[36,4250]]'` ran on 16a0cbe7.
The limit of about 14,500 is from [the ramps above](#against-the-first-version), on another machine of the same kind. 675d7b9a has no `--pin`, which we had overlooked, so its three runs failed at once.
All three new runs are valid, and their audits fail on late outcomes alone.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Committed a second in the overload | 6,167 | 3,694 | 5,964 |
| Committed in second 6 | 11,208 | 11,844 | 12,622 |
| In second 12 | 8,254 | 5,138 | 6,734 |
| In second 18 | 4,811 | 1,326 | 4,991 |
| In second 24, as the load falls | 221 | 0 | 4,251 |
| In second 35, as the taps end | 0 | 0 | 5,505 |
| In second 55, as the run ends | 0 | 0 | 12,752 |
| Unpaid taps, % | 67 | 77 | 46 |
| Late outcomes | 233,774 | 271,335 | 563 |
| Wait for the host, s | 7.5 | 9.8 | 0.6 |

**Two of the runs collapsed, and did not recover.** No run was calm again. [The one run of c8f3cffd](short-of-cores.md#what-is-not-met) committed 44% and had 58,222 late outcomes, so this is no better, and may be worse.
We have no profile. The first thing to try is [the starved gateway's slow accepting](clearing-a-backlog.md#the-outcomes-that-stayed-late) of connections that their phones have already given up.

## Not run

The surges, `flood.toml`, `holds.toml`, `real-phones.toml`, `real-work.toml`, `heavy-reads.toml`, `blackouts.toml`, `prover-churn.toml`, `slow-phones.toml`, the faults of disks and mirrors, and the double and triple peaks were not timed here.
Nor were the dispatchers or the ledger at twice their limits.
