# What the fixes of 0.6.0 cost

Two shortened workloads show no cost in throughput or in the waits that could be measured. In the surge the servers' median CPU for a transaction is 12% higher, but inside the old program's range, so three runs neither show that cost nor rule it out.

The old program is 8614a585. The new one is c09654f4377e4c32fe25d255a1c68024b61516dc. Both were built with `cargo build --release --locked`.
They ran on a fresh virtual AMD EPYC with 32 hardware threads and 128 GiB, which ran nothing else. They took turns, the old one first, for three rounds each and with no warm-up. A round played the evening and then the surge, each into a fresh `--out` folder.
A cell lists the runs in order, and none was left out. All twelve were valid, had a clean audit and no late outcome, and exited with 0. Each role's CPU is for the whole run.

The host had other tenants. Summed over all 32, the CPUs waited 1.3, 2.2 and 6.9 s for it in the old program's rounds, and **17.3, 5.7 and 9.0 s** in the new one's. A round took 130 to 132 s.

## The evening peak

`tally bench workloads/evening-peak.toml --until 30`

| | 8614a585 | c09654f4 |
|---|---|---|
| Payments (taps) | 243,429; 243,431; 243,428 | 243,428; 243,428; 243,428 |
| Unpaid | 0; 0; 0 | 0; 0; 0 |
| Transactions a second | 13,039; 13,055; 13,019 | 13,024; 13,040; 13,016 |
| Ordinary p50, ms | 355; 352; 353 | 351; 350; 353 |
| Ordinary p99, ms | 514; 510; 511 | 509; 509; 512 |
| Gateways' CPU, s | 37.8; 37.6; 39.5 | 36.9; 35.2; 40.6 |
| Replicas' | 50.2; 43.1; 45.8 | 42.0; 40.2; 45.7 |
| Dispatchers' | 18.4; 18.1; 19.1 | 17.5; 16.8; 19.4 |
| Provers' | 60.6; 59.8; 62.0 | 58.6; 57.1; 63.4 |
| The generator's | 117.5; 117.4; 121.7 | 115.8; 111.1; 123.9 |
| Servers' µs for a transaction | 242; 226; 237 | 222; 210; 241 |
| Told `accepted` | 0; 0; 0 | 0; 0; 0 |

No payment heard `accepted` from either program, so this workload does not show what saying it costs.

## A short surge

`tally bench workloads/surge.toml --set 'rate=[[0,1900],[15,1900],[30,9500],[42,9500]]' --set give_up_s=15`

A run lasts for its schedule plus `give_up_s`. The file's 120 s did not fit the time we had, so **phones gave up after 15 s**. The run also ends before a new prover can join, which takes at least 120 s.
Both programs left about 8% of the taps unpaid, so there is no finite p99. These figures compare the two programs, and say nothing of the whole surge.

| | 8614a585 | c09654f4 |
|---|---|---|
| Payments (taps) | 228,434; 228,434; 228,434 | 228,434; 228,434; 228,434 |
| Unpaid | 18,152; 18,132; 18,280 | 18,090; 18,284; 18,208 |
| Unpaid, % | 7.95; 7.94; 8.00 | 7.92; 8.00; 7.97 |
| Unclaimed at the end | 49,369; 49,440; 49,441 | 49,554; 49,512; 49,514 |
| Transactions a second | 5,422; 5,328; 5,363 | 5,348; 5,346; 5,269 |
| Ordinary p50, ms | 6,404; 6,409; 6,414 | 6,412; 6,407; 6,417 |
| Ordinary p99, ms | Unpaid; unpaid; unpaid | Unpaid; unpaid; unpaid |
| Gateways' CPU, s | 61.5; 62.9; 74.6 | 71.5; 64.5; 66.3 |
| Replicas' | 46.8; 43.3; 49.6 | 50.9; 49.0; 48.7 |
| Dispatchers' | 20.5; 20.0; 22.7 | 23.0; 22.2; 21.9 |
| Provers' | 56.7; 56.4; 61.6 | 61.7; 60.8; 60.3 |
| The generator's | 130.5; 126.4; 140.9 | 145.7; 139.8; 138.4 |
| Servers' µs for a transaction | 579; 582; 687 | 668; 619; 652 |
| Told `accepted` | 73,403; 73,138; 73,434 | 73,470; 72,821; 72,818 |
| Their share of the payments, % | 32.1; 32.0; 32.1 | 32.2; 31.9; 31.9 |
| Told `accepted`, and did not commit | 0; 0; 0 | 0; 0; 0 |

The new program says `accepted` about as often as the old. Every payment that heard it committed, in the old program too, so these runs do not show the fix at work.
Each new run left slightly more unclaimed than any old one, by about 0.15% in the median.

## Not timed

The full-length workloads, a shop's pair and ruled accounts were not timed. Nor was any workload with faults, or the surge with its own `give_up_s` of 120.
