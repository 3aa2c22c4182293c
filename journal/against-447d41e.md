# Old against new on a quiet machine

Small runs beside builds had left three questions open: the calm CPU, the ledger's limit, and whether faults had become worse. So we ran 447d41e and the new program in turn, on a
virtual AMD EPYC of 32 hardware threads that did nothing else. Every audit was clean, and every `tally bench` run was valid.

## `real-phones.toml` at full length

| In the order run | Ordinary p50; p99; worst 10 s | Cold p99 | Notice p99 | Servers' µs a transaction | Of that, gateways |
|---|---|---|---|---|---|
| 447d41e | 359; 517; 523 | 521 | 476 | 209 | 99 |
| d92b42f | 357; 515; 521 | 522 | 475 | 247 | 133 |
| 447d41e | 358; 516; 521 | 522 | 476 | 206 | 99 |
| d92b42f | 360; 518; 525 | 529 | 479 | 237 | 124 |
| 447d41e | 357; 515; 521 | 521 | 475 | 204 | 98 |
| d92b42f | 357; 514; 520 | 522 | 474 | 236 | 125 |

The waits and the proofs are the same, and no claim was left. The CPU is 15% higher by the medians, where we allowed 10%. [It was 33%](calm-cpu.md).

## The ledger alone

`tally bench-ledger --seconds 45 --seed 1 --gateways 4 --wait-ms 400 --setting replica.resident_eras=1`, with the new program's store turned off.

| Program | Committed/s | p99, ms | Refused/s | Three replicas' µs | Gateways' µs |
|---|---|---|---|---|---|
| 447d41e | 306,322; 323,753; 322,059 | 880; 761; 771 | 0 | 38.9; 36.2; 35.5 | 27.1; 27.0; 26.6 |
| d92b42f | 327,634; 281,272; 299,530 | 805; 773; 766 | 0 | 30.6; 29.5; 31.6 | 31.3; 30.7; 32.9 |
| 6388b8f, on another such machine | 304,622; 326,669; 335,942 | 1,044; 1,060; 1,046 | About 10,000 | 35.3; 35.1; 33.9 | 32.8; 31.6; 31.1 |

The replicas need 15% less CPU and the gateways 16% more, and the median rate is **7% lower**. The new runs stalled for 460 to 650 ms, which we have not traced.
The refusals at 6388b8f came from [the gateway's door](shedding.md). Our first comparison was unfair: 447d41e took `store.location="none"` for a folder, and copied every block there.

## Faults and a surge, one pair each

| 447d41e → 4b57b4c | Longest stall, ms | p99, ms | Worst 10 s, ms | Servers' µs |
|---|---|---|---|---|
| `gray-faults.toml --scale-time 0.5 --set give_up_s=10` | 760 → 221 | 816 → 676 | 1,440 → 1,107 | 166 → 188 |
| `faults.toml --scale-time 0.4 --set give_up_s=10` | 530 → 172 | 731 → 539 | 1,271 → 665 | 177 → 202 |
| `surge.toml --scale-time 0.25 --set give_up_s=30` | 446 → 426 | 16,395 → 16,397 | 16,620 → 16,621 | 207 → 260 |

One fault was worse: with a slow leader, the p99 was 696 ms and then 579, against 662 and 515.

## Four workloads at full length

Later we ran three pairs of each against ab0a11c, each pair on a virtual machine of its own with 8 cores, and the middle pair with the new program first. The load is `--scale 0.3` with 900,000 wallets, and each pair has a new seed.
Every audit was clean and every tap paid.

| 447d41e → ab0a11c, for each pair | p99, ms | Worst 10 s, ms | Servers' µs a transaction | Valid |
|---|---|---|---|---|
| `faults.toml` | 587 → 529; 565 → 522; 561 → 537 | 1,306 → 907; 1,308 → 654; 1,266 → 933 | 381 → 395; 364 → 388; 383 → 451 | All |
| `gray-faults.toml` | 560 → 553; 555 → 552; 548 → **571** | 1,284 → 1,024; 1,358 → 1,043; 1,141 → 962 | 390 → 445; 360 → 437; 319 → 437 | All |
| `payrolls.toml` | 722 → 580; 836 → 719; 754 → 550 | 1,341 → 691; 1,220 → 972; 1,043 → 664 | 410 → 516; 427 → 495; 503 → 491 | None |
| The same at `--scale 0.12` | 500 → 496; 507 → 500; 504 → 505 | 520 → 514; 548 → 536; 533 → 531 | 764 → 844; 743 → 894; 886 → 1,059 | All |
| `surge.toml`, in seconds | 58.2 → 58.1; 59.3 → 59.2; 59.8 → 59.8 | 58.8 → **59.8**; 59.8 → **63.8**; 60.4 → **62.2** | 460 → 529; 431 → 515; 421 → 502 | None |

Eight cores were too few for the generator in the invalid runs, old and new alike. The faults' worst windows are better in every pair. The surge's worst window is 2 to 7% longer, and we did not trace that.
The servers' CPU is higher in 14 of the 15 pairs, by up to 37%. These workloads have no listeners, so the second subscription is not all of the added cost.

Two more runs of ab0a11c at that scale were valid and clean. `expected-surge.toml` had a p99 of 496 ms, and 512 in its worst 10 s, on a mean of 164 of 300 provers.
`surge.toml --set give_up_s=15` wasted 0.18% of its proofs, and used at least 97.9% of the slots.

## After [the second attempt at the CPU](calm-cpu-again.md)

| `real-phones.toml`, 447d41e → 703f23e | p99; worst 10 s; cold, ms | Servers' µs | Gateways' | Replicas' |
|---|---|---|---|---|
| Full size, `--until 130`, 32 threads, one pair | 523; 528; 526 → 525; 531; 528 | 325 → 365, **+12%** | 152 → 175 | 115 → 131 |
| Full length, `--scale 0.25`, 8 cores | 506; 519; 511 → 507; 516; 510 | 451 → 501, **+11%** | 186 → 205 | 182 → 214 |
| The same, new first | 505; 517; 509 → 511; 529; 512 | 432 → 499, **+16%** | 178 → 203 | 175 → 216 |
| The same | 505; 517; 509 → 502; 508; 507 | 430 → 466, +8% | 177 → 192 | 175 → 197 |

All were valid and clean, and wasted under 0.03% of their proofs. The first machine was slower than the one at the top of this entry, so only the ratios compare.
The limit of 10% is still missed. The gateways' excess fell from 27% to 8 to 15%. But the **replicas** now take 13 to 23% more, which is about half of the difference, and we had profiled only the gateways.

`silent-gateway.toml` at full length and that scale, one pair: in the silent gateway's first 10 s the p99 went from 1,152 to 578 ms, with 758 for cold phones and 611 for notices. For the rest of that fault it was 521, 754 and 478.
The new run was invalid, with the generator late in 3 seconds.

`surge.toml` on 703f23e at full length and `--scale 0.15` was valid and clean, with a p99 of 59.1 s and at least 98.3% of the slots in use. Taps from 60 to 280 s took 1.12 submissions each, against a target of 1.1.
With the impatient phones, which resend every second whatever they are told, that is 3.84.
