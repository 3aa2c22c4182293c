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

## The later fixes, up to d3ba4f92

The evening peak shows no cost. In the surge the new program commits 0.9% fewer transactions a second, and its servers spend 9% more CPU on each. In a shop with both servers up, the p50 from tap to arrival rose from 331 to 335 ms, and the p99 from 374 to 411 ms. These are medians of three runs.

The old program is 8614a585, so the figures include the fixes timed above. The new one is d3ba4f921b218078bf6e53a1d9f481e7188820d4, which differs from 89152f99 only by a deleted test file. Both were built with `cargo build --release --locked --bin tally --example shop`.
They ran on a fresh virtual AMD EPYC with 32 hardware threads and 128 GiB, which ran nothing else. They took turns, the old one first, for three rounds each and with no warm-up. A round played the evening, the surge and the shop, each into a fresh folder.
A cell lists the runs in order, and none was left out. All eighteen exited with 0. The twelve of `tally bench` were valid, and had a clean audit, no late outcome and no failed read. Each role's CPU is for the whole run.

The host had other tenants. Summed over all 32, the CPUs waited 1.5, 1.3 and 1.4 s for it in the old program's rounds, and 0.8, **18.1** and 1.8 s in the new one's. That second round has the new program's highest CPU figures and its worst p99 from tap to arrival. A round took 166 to 169 s.

### The evening peak

`tally bench workloads/evening-peak.toml --until 30`

| | 8614a585 | d3ba4f92 |
|---|---|---|
| Payments (taps) | 243,430; 243,430; 243,431 | 243,427; 243,428; 243,430 |
| Unpaid | 0; 0; 0 | 0; 0; 0 |
| Unclaimed at the end | 0; 0; 0 | 0; 0; 0 |
| Transactions a second | 13,046; 13,044; 13,010 | 13,035; 13,033; 13,001 |
| Ordinary p50, ms | 355; 350; 349 | 351; 351; 351 |
| Ordinary p99, ms | 514; 509; 507 | 510; 510; 509 |
| Gateways' CPU, s | 37.3; 36.0; 32.8 | 37.2; 38.3; 37.7 |
| Replicas' | 50.0; 41.0; 37.6 | 43.1; 44.3; 43.4 |
| Dispatchers' | 18.2; 17.4; 15.8 | 17.7; 18.3; 17.9 |
| Provers' | 60.7; 58.4; 54.5 | 58.7; 60.5; 59.7 |
| The generator's | 117.2; 114.0; 105.3 | 115.7; 120.2; 118.2 |
| Servers' µs for a transaction | 239; 216; 197 | 223; 229; 226 |
| Gateways' peak memory, MB | 401; 403; 394 | 381; 377; 396 |
| Replicas' | 992; 994; 986 | 1,004; 996; 996 |
| Dispatchers' | 181; 179; 180 | 183; 183; 181 |
| Provers' | 498; 474; 467 | 472; 457; 444 |
| The generator's | 930; 924; 897 | 932; 921; 941 |
| Told `accepted` | 0; 0; 0 | 0; 0; 0 |

The servers' median CPU for a transaction is 5% higher, but inside the old program's range. The gateways' median is 5% higher too, and just above that range.

### A short surge

`tally bench workloads/surge.toml --set 'rate=[[0,1900],[15,1900],[30,9500],[42,9500]]' --set give_up_s=15`

As before, **phones gave up after 15 s**, and the run ends before a new prover can join. These figures compare the two programs, and say nothing of the whole surge.

| | 8614a585 | d3ba4f92 |
|---|---|---|
| Payments (taps) | 228,434; 228,434; 228,434 | 228,434; 228,434; 228,434 |
| Unpaid | 17,997; 18,180; 18,047 | 18,114; 18,266; 18,187 |
| Unpaid, % | 7.88; 7.96; 7.90 | 7.93; 8.00; 7.96 |
| Unclaimed at the end | 49,463; 49,271; 49,527 | 49,532; 49,539; 49,494 |
| Transactions a second | 5,343; 5,422; 5,344 | 5,298; 5,309; 5,293 |
| Ordinary p50, ms | 6,410; 6,401; 6,416 | 6,398; 6,416; 6,406 |
| Ordinary p99, ms | Unpaid; unpaid; unpaid | Unpaid; unpaid; unpaid |
| Gateways' CPU, s | 56.8; 61.4; 61.9 | 57.1; 60.4; 57.4 |
| Replicas' | 44.3; 42.6; 42.7 | 44.3; 48.5; 45.6 |
| Dispatchers' | 19.3; 19.4; 19.7 | 20.1; 22.1; 20.7 |
| Provers' | 55.2; 56.1; 56.8 | 55.8; 60.6; 57.3 |
| The scaler's | 0.2; 0.2; 0.2 | 0.2; 0.2; 0.2 |
| The generator's | 123.9; 124.4; 127.0 | 126.9; 140.5; 131.5 |
| Servers' µs for a transaction | 537; 536; 566 | 571; 609; 583 |
| Gateways' peak memory, MB | 663; 662; 651 | 581; 595; 590 |
| Replicas' | 954; 957; 945 | 980; 965; 964 |
| Dispatchers' | 209; 214; 206 | 214; 214; 214 |
| Provers' | 184; 162; 161 | 165; 181; 174 |
| The scaler's | 35; 35; 35 | 36; 36; 36 |
| The generator's | 2,908; 2,923; 2,916 | 2,950; 2,964; 2,961 |
| Told `accepted` | 72,915; 73,106; 73,261 | 73,254; 72,769; 72,806 |
| Their share of the payments, % | 31.9; 32.0; 32.1 | 32.1; 31.9; 31.9 |
| Told `accepted`, and did not commit | 0; 0; 0 | 0; 0; 0 |

The new program says `accepted` about as often as the old, and every payment that heard it committed.

### A shop's pair

`target/release/examples/shop target/release/tally --rate 2000 --seconds 30`

The leader is killed at 10 s and returns at 20. Waits are in ms, as p50 / p99 / longest.

| | | 8614a585 | d3ba4f92 |
|---|---|---|---|
| Making the link | Both servers | 24 / 73 / 175; 27 / 133 / 227; 23 / 85 / 188 | 29 / 134 / 228; 45 / 127 / 182; 33 / 93 / 149 |
| | One is killed | 19 / 83 / 172; 20 / 95 / 187; 18 / 96 / 159 | 12 / 86 / 146; 20 / 180 / 311; 13 / 83 / 195 |
| | It is back | 34 / 540 / 658; 31 / 685 / 777; 26 / 499 / 617 | 41 / 103 / 122; 50 / 113 / 133; 43 / 117 / 137 |
| Tap to receipt | Both servers | 303 / 340 / 346; 301 / 343 / 363; 303 / 340 / 347 | 302 / 341 / 346; 289 / 341 / 349; 297 / 342 / 352 |
| | One is killed | 302 / 339 / 346; 302 / 340 / 346; 303 / 341 / 345 | 304 / 342 / 346; 302 / 341 / 355; 302 / 341 / 346 |
| | It is back | 301 / 342 / 351; 299 / 346 / 354; 304 / 343 / 361 | 292 / 337 / 345; 287 / 340 / 345; 292 / 340 / 347 |
| Tap to arrival | Both servers | 329 / 372 / 383; 331 / 380 / 426; 332 / 374 / 385 | 331 / 378 / 405; 336 / 492 / 565; 335 / 411 / 447 |
| | One is killed | 336 / 381 / 425; 336 / 382 / 757; 335 / 383 / 403 | 334 / 388 / 402; 339 / 397 / 431; 333 / 396 / 411 |
| | It is back | 336 / 399 / 428; 338 / 454 / 743; 335 / 402 / 670 | 330 / 379 / 414; 330 / 406 / 455; 330 / 386 / 437 |
| Tap to webhook | Both servers | 591 / 2,218 / 2,269; 592 / 2,399 / 2,453; 591 / 2,414 / 2,470 | 588 / 2,221 / 2,278; 587 / 1,289 / 1,380; 588 / 2,216 / 2,277 |
| | One is killed | 602 / 1,925 / 1,977; 604 / 2,070 / 2,279; 605 / 2,111 / 2,155 | 600 / 1,921 / 2,094; 598 / 939 / 1,165; 599 / 1,861 / 1,990 |
| | It is back | 592 / 700 / 761; 589 / 659 / 665; 594 / 645 / 680 | 587 / 631 / 647; 587 / 684 / 761; 587 / 636 / 657 |
| Sales booked | | 60,000; 60,000; 60,000 | 60,000; 60,000; 60,000 |
| Posted twice | | 373; 278; 501 | 501; 0; 230 |
| Transactions committed, of those sent | The first leader, until the kill | 169 of 174; 166 of 171; 169 of 174 | 167 of 171; 164 of 169; 166 of 171 |
| | The survivor | 329 of 334; 324 of 329; 331 of 336 | 337 of 340; 347 of 348; 337 of 338 |

One wait got much better: once the killed server is back, the median p99 for making a link is 113 ms, against 540.

### What got worse

| Median | 8614a585 | d3ba4f92 | Is every new run worse than every old one? |
|---|---|---|---|
| Surge: transactions a second | 5,344 | 5,298 | Yes |
| Surge: servers' µs for a transaction | 537 | 583 | Yes |
| Surge: dispatchers' CPU, s | 19.4 | 20.7 | Yes |
| Surge: replicas' CPU, s | 42.7 | 45.6 | No, one ties |
| Surge: unpaid | 18,047 | 18,187 | No |
| Surge: unclaimed at the end | 49,463 | 49,532 | No |
| Replicas' peak memory, MB: evening; surge | 992; 954 | 996; 965 | Yes |
| Shop, both servers: tap to arrival, p50 / p99 in ms | 331 / 374 | 335 / 411 | No |
| Shop, one is killed: tap to arrival, p99 | 382 | 396 | Yes |
| Shop, both servers: making the link, p50 / p99 | 24 / 85 | 33 / 127 | Only the p50 |
| Shop, it is back: making the link, p50 | 31 | 43 | Yes |

Three runs are few, and the surge's CPU is uncertain. The generator's rose by 6% as well, and in the earlier comparison the old program itself took 579 to 687 µs and made 5,328 to 5,422 transactions a second.
A page of arrivals now reads the account first, but no fix was timed by itself, so these runs do not say which one costs what.

### Not timed

The full-length workloads, the surge with its own `give_up_s` of 120, real proofs, ruled accounts, holds, payrolls, backups, restores and resumes were not timed. Nor was any fault but the kill of the shop's leader, so no replica or mirror was made to fall behind. The shop's CPU and memory were not measured, and all its calls stayed on one machine, where an extra read costs little.

## Standbys that write to disk

Gateways take about 8% more CPU in the surge, and as many payments hear `accepted`. The old program is 9177c209 and the new one 9dfa9e1e, on the same kind of machine and with the same short surge as above.
They took turns for three runs each. All six were valid and had a clean audit, and every accepted payment committed. The CPUs waited 0.4 to 1.3 s for the host in each. The time until `accepted` was not measured.

| | 9177c209 | 9dfa9e1e |
|---|---|---|
| Transactions a second | 5,291; 5,296; 5,312 | 5,328; 5,332; 5,262 |
| Unpaid, % | 7.95; 8.01; 7.96 | 7.91; 8.01; 8.04 |
| Ordinary p50, ms | 6,413; 6,404; 6,411 | 6,416; 6,411; 6,424 |
| Gateways' CPU, s | 56.8; 59.9; 61.8 | 64.6; 62.8; 69.7 |
| Servers' µs for a transaction | 588; 602; 603 | 651; 610; 688 |
| Told `accepted` | 73,339; 73,370; 72,801 | 73,179; 73,142; 72,862 |

## The evening peak, 9177c209 against a0bef2b0

It shows no cost. They took turns for three runs each, on the same kind of machine and with the same command as above, and all six were valid.

| | 9177c209 | a0bef2b0 |
|---|---|---|
| Transactions a second | 13,005; 12,997; 13,049 | 13,002; 13,050; 13,008 |
| Ordinary p99, ms | 513; 511; 509 | 509; 509; 509 |
| Servers' µs for a transaction | 235; 227; 218 | 217; 222; 218 |

## All the fixes, up to f2a8d536

Neither workload shows a cost beyond the spread of its runs. In the surge the servers' median CPU for a transaction is 4% higher, and as many payments hear `accepted`.
The old program is 8614a585. They took turns for three rounds each, on the same kind of machine and with the same two commands as above. All twelve runs were valid and had a clean audit, no late outcome, and no accepted payment that did not commit.
The CPUs waited **43.7**, 0.7 and 1.1 s for the host in the old program's rounds, and 1.1, 3.9 and 0.8 s in the new one's.

| | 8614a585 | f2a8d536 |
|---|---|---|
| Evening: transactions a second | 13,045; 13,056; 12,999 | 13,008; 13,028; 13,052 |
| Ordinary p99, ms | 520; 507; 509 | 508; 510; 509 |
| Servers' µs for a transaction | 248; 199; 209 | 216; 225; 214 |
| Surge: transactions a second | 5,278; 5,305; 5,306 | 5,268; 5,428; 5,317 |
| Unpaid, % | 7.98; 7.97; 7.94 | 7.98; 7.93; 7.89 |
| Servers' µs for a transaction | 566; 546; 558 | 595; 583; 543 |
| Of those, the gateways' | 289; 289; 294 | 324; 310; 292 |
| Told `accepted` | 73,201; 72,963; 73,136 | 73,157; 72,737; 73,327 |
| Unclaimed at the end | 49,365; 49,464; 49,475 | 49,465; 49,518; 49,571 |

The earlier comparison found 9% more CPU in the surge, worse in every run, so some cost there is likely. Ruled accounts, a shop's pair and the time until `accepted` were not timed on this program.
