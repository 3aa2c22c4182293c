# What the fixes cost

We timed 71001ba (old) against a newer commit, alternately, three runs each, with no warm-up. **New is c42f4bd for the surge and the wallet's command line, and a26474c for the evening peak**,
which failed to start the first time and was timed later, by itself. [Later commits](#later-commits) were timed the same way.

The machine was a virtual AMD EPYC with 32 hardware threads and 125 GiB, which ran nothing else. Its host had other tenants: its CPUs waited for the host's
for 10 s in all in old run 3, for 20 s in new run 3, and for under 0.5 s in each other run. The peak had a fresh machine with as many threads, whose CPUs waited 0.3 to 0.7 s a run.
All programs were built with `cargo build --release --locked`.
Proofs are 200 ms **timers** throughout, so nothing here measures proving. The tables are in the order of the runs.

## The evening peak

```sh
tally bench workloads/evening-peak.toml --out peak --scale 0.5 --set wallets=501000 --set 'bursts=[]' --until 60
```

Our first six runs, of 71001ba and c42f4bd, had `wallets=500000` and exited with 1 at once: "`payer_skew` names wallet 500999, of only 500000". The mistake was in our command,
and our small trial had hidden it by emptying the skew. These are all the runs with 501000, of 71001ba and a26474c. None had a late second or an unpaid tap.

| Run | Valid | Audit | Taps | Transactions/s on the plateau | Longest stall, ms | Servers' CPU for a transaction, µs | The whole machine's CPU, s |
|---|---|---|---|---|---|---|---|
| Old 1 | Yes | Clean | 274,172 | 8,689 | 38 | 240.1 | 400 |
| New 1 | Yes | Clean | 274,170 | 8,719 | **104** | **244.3** | 410 |
| Old 2 | Yes | Clean | 274,172 | 8,684 | 50 | 235.6 | 401 |
| New 2 | Yes | Clean | 274,171 | 8,718 | 67 | 236.6 | 395 |
| Old 3 | Yes | Clean | 274,172 | 8,688 | 67 | 226.7 | 390 |
| New 3 | Yes | Clean | 274,169 | 8,721 | **83** | **245.5** | 408 |

Each run had 243,439 ordinary taps, and about 45,000 of them in its worst 10 s.

| Run | Ordinary p50, ms | p99 | p99.9 | Longest | Worst 10 s: p99 | All taps: p50; p99; p99.9; longest | Claim lag p99 of phones; of the busiest merchant |
|---|---|---|---|---|---|---|---|
| Old 1 | 347 | 506 | 616 | 950 | 510 | 347; 511; 630; 1,236 | 701; 354 |
| New 1 | 344 | 504 | 618 | 993 | 509 | 344; 510; 630; 1,234 | 698; 249 |
| Old 2 | 344 | 504 | 615 | 960 | 507 | 344; 509; 630; 1,244 | 699; 247 |
| New 2 | 344 | 504 | 618 | 965 | 507 | 345; 509; 629; 1,238 | 699; 247 |
| Old 3 | 344 | 503 | 614 | 944 | 508 | 344; 509; 628; 1,243 | 698; 247 |
| New 3 | 344 | 504 | 617 | 958 | 509 | 345; 510; 631; 1,237 | 699; 247 |

## The surge

```sh
tally bench workloads/surge.toml --out surge --offline-when-accepted --scale 0.15 --set wallets=120000 --scale-time 0.25 --until 80 --set give_up_s=30
```

Every run was valid, with no late second and a clean audit. Each had 92,973 taps, and 1,788 to 1,793 transactions/s on the plateau.

| Run | Heard "accepted" | Of those, never committed | Taps unpaid | Servers' CPU for a transaction, µs |
|---|---|---|---|---|
| Old 1 | 49,558 | 44 | 1.442% | 780 |
| New 1 | 49,011 | 20 | 1.425% | 767 |
| Old 2 | 49,521 | 43 | 1.434% | 814 |
| New 2 | 49,224 | 18 | 1.422% | 770 |
| Old 3 | 49,613 | 28 | 1.441% | 839 |
| New 3 | 49,115 | 17 | 1.411% | 852 |

The waits are those of [ordinary taps](../docs/benchmarks.md#the-results), which are under a quarter of all taps here. We did not keep the waits of the others.

| Run | Ordinary taps | p50, ms | p99 | p99.9 | Longest | Worst 10 s: p99 (its taps) |
|---|---|---|---|---|---|---|
| Old 1 | 21,123 | 396 | 1,085 | 1,595 | 5,275 | 5,275 (62) |
| New 1 | 21,265 | 400 | 1,100 | **3,126** | **12,039** | 12,039 (4) |
| Old 2 | 21,137 | 395 | 1,082 | 1,607 | 7,105 | 7,105 (7) |
| New 2 | 21,117 | 392 | 1,085 | **2,193** | **7,605** | 7,605 (25) |
| Old 3 | 21,084 | 397 | 1,067 | 1,624 | 7,564 | 7,564 (10) |
| New 3 | 21,206 | 395 | 1,095 | **2,180** | **11,712** | 11,712 (5) |

## The wallet's command line

One wallet makes 20 payments with no key and 20 with one, in turn, each of a different amount and from a new process. The pauses spread them over the block interval.
In bash, in an empty folder:

```sh
export TALLY_NETWORK=net
tally up --dir net --timer-proofs --slots 64 >up.log 2>&1 & up=$!
for i in $(seq 150); do grep -q 'Tally is up' up.log && break; sleep 0.2; done
w() { timeout 20 tally wallet -w "$@"; }
w a new --issuer-key net/operator/secrets/issuer.key; w b new; w a mint 1000000
to=$(w b address)
pay() {
    file=$1; shift; sleep 0.$(printf %03d $((i * 6))); start=$(date +%s%N)
    w a pay $to "$@" >/dev/null || echo "$file $i failed"
    echo $((($(date +%s%N) - start) / 1000000)) >>$file
}
for i in $(seq 20); do pay keyless $i; pay keyed $((100 + i)) --key k$i; done
for file in keyless keyed; do jq -sc 'sort | {median: ((.[9] + .[10]) / 2), worst: max}' $file; done
w a balance; kill $up; wait $up
```

No payment failed, and every run ended with the right balance, 997,580.

| Wall time, ms | `pay`: median | Worst | `pay --key`: median | Worst |
|---|---|---|---|---|
| Old 1 | 285 | 346 | 292 | 346 |
| New 1 | 291.5 | 348 | 295.5 | 353 |
| Old 2 | 288.5 | 344 | 290.5 | 348 |
| New 2 | 294 | 354 | 295.5 | 351 |
| Old 3 | 287.5 | 345 | 291.5 | 348 |
| New 3 | 291 | 348 | 296.5 | 354 |

## What follows, and what does not

A difference within the old program's range is none. Three runs make a narrow range, so one just outside it is weak evidence.

- **At half the evening peak, the p50, the p99 and the worst 10 s are unchanged**: medians of 344, 504 and 509 ms against 344, 504 and 508.
  The p99.9 is 617 to 618 ms against 614 to 616: above the old range in every run, by 1 or 2 ms. The longest wait, which is one tap, is 958 to 993 ms against 944 to 960.
- **The servers may use about 4% more CPU for a transaction there**: a median of 244.3 µs against 235.6. Two new runs are above the old range and one is inside it,
  and the old runs differ by 6% among themselves. Three runs neither show that cost nor rule it out.
- The peak's longest stall is 67 to 104 ms against 38 to 67. That is one event a run. The new program also commits 0.4% more transactions a second on the plateau, in every run,
  though the schedule is the same, so that is no gain in capacity. We traced neither.
- The peak ran for 60 s, with one seed, half the rate, a sixth of the wallets and no burst, and kept under 5 of the 32 threads busy on average. **Nothing follows about the full peak or the ledger's limit.**
  Each program is its own load generator, and the comparison covers every change between the commits, so it blames no one fix. The surge and the command line were not timed again at a26474c.
- **A payment from the command line takes about 4 ms longer**, or 1.4%: a median of 291.5 against 287.5 ms with no key, and 295.5 against 291.5 with one. Every new run is above the old range.
  That is with a nearly empty wallet, on loopback, on this disk.
- **The surge's slowest ordinary taps are slower in every new run.** The p99.9 is 2.2 to 3.1 s against 1.6, and the longest wait 7.6 to 12.0 s against 5.3 to 7.6.
  The p99.9 rests on about 21 taps a run, and the worst 10 s on one. [A later trace](bugs/record-2-accepted-payments-miss-their-deadline.md) found that most are taps whose phones now stay online, and so count as ordinary.
- The surge's p50 is unchanged. Its p99 has a median of 1,095 ms against 1,082, which is 10 ms above the old range, and the ranges touch.
- **Fewer accepted payments are lost, but some still are**: 17 to 20 against 28 to 44. About 1% fewer hear "accepted", and the share of unpaid taps is only 0.02 points lower.
- No cost in the servers' CPU shows in the surge: 767 to 852 µs against 780 to 839. Two new runs are below the old range and one is above it, so we claim no gain either.
- Faults, real proofs, separate machines and large wallets were not timed.

## Later commits

### dce0a8ab

The same kind of machine, and the same commands for the evening peak and the command line. Every peak was valid, with a clean audit and no unpaid tap. Every command-line run ended with the right balance.

| Run | Peak: ordinary p50; p99; p99.9; longest, ms | Worst 10 s: p99 | Longest stall, ms | Servers' CPU, µs | `pay`: median; worst, ms | `pay --key` |
|---|---|---|---|---|---|---|
| Old 1 | 346; 505; 620; 961 | 509 | 61 | 249 | 300.5; 352 | 294.5; 360 |
| New 1 | 345; 506; 619; 981 | 513 | **113** | **271** | 305.5; 358 | 290.5; 348 |
| Old 2 | 345; 504; 619; 970 | 509 | 83 | 251 | 295; 360 | 289; 346 |
| New 2 | 343; 504; 617; 984 | 511 | **107** | 237 | 294; 347 | 290; 348 |
| Old 3 | 344; 504; 613; 953 | 508 | 52 | 238 | 286; 343 | 286.5; 343 |
| New 3 | 343; 504; 617; 961 | 509 | **107** | 232 | 293.5; 349 | 289.5; 348 |

Every percentile is within 4 ms of the old program's range, and the CPU is above it in one run. **The longest stall is again longer in every new run**, by about 45 ms at the median. We did not trace it.

### 48f671c6

The same kind of machine, and the same commands for the surge and the command line. The payrolls were
`tally bench workloads/payrolls.toml --out payrolls --scale 0.25 --set wallets=200000 --until 40`. Every run was valid with a clean audit, no payroll had an unpaid tap,
and every balance was right. The evening peak was not run.

| Surge | Heard "accepted" | Of those, never committed | Taps unpaid | Ordinary taps | Their p50; p99; p99.9; longest, ms | Servers' CPU, µs |
|---|---|---|---|---|---|---|
| Old 1 | 49,484 | 35 | 1.443% | 21,177 | 398; 1,107; 1,604; 4,814 | 764 |
| New 1 | 45,708 | 0 | 1.418% | 21,595 | 398; **2,091; 7,493; 10,029** | 797 |
| Old 2 | 49,434 | 38 | 1.442% | 21,224 | 399; 1,097; 1,716; 4,646 | 805 |
| New 2 | 45,713 | 0 | 1.417% | 21,616 | 399; **2,217; 9,694; 10,478** | 753 |
| Old 3 | 49,448 | 30 | 1.431% | 21,218 | 396; 1,106; 1,676; 7,573 | 859 |
| New 3 | 45,784 | 0 | 1.427% | 21,547 | 391; **1,668; 6,099; 9,774** | 837 |

| Run | Payrolls: ordinary p50; p99; p99.9; longest, ms | Claim lag p99 | Servers' CPU, µs | `pay`: median; worst, ms | `pay --key` |
|---|---|---|---|---|---|
| Old 1 | 337; 500; 647; 1,048 | 5,852 | 423 | 300.5; 350 | 285.5; 340 |
| New 1 | 336; 499; 645; 1,136 | 5,831 | 430 | 291; 344 | 290.5; 351 |
| Old 2 | 337; 498; 638; 1,083 | 5,850 | 418 | 294; 348 | 289; 348 |
| New 2 | 339; 503; 653; 1,083 | 5,872 | 488 | 298; 354 | 288; 348 |
| Old 3 | 340; 504; 656; 1,176 | 5,900 | 498 | 302; 359 | 294; 347 |
| New 3 | 338; 501; 641; 1,270 | 5,856 | 432 | 308; 362 | 296.5; 348 |

- **No accepted payment was lost in the surge**, against 30 to 38. About 7.5% fewer hear "accepted".
- **The surge's ordinary p99 is 1.7 to 2.2 s against 1.1**, and its p99.9 is 6.1 to 9.7 s against 1.6 to 1.7. About 380 more taps count as ordinary, since their phones stay online. That is enough to explain it, but we did not trace these runs.
- Payrolls and the command line show no clear change.

A model that tested the pool saw one more cost of queue-1's fix. Of payments with 20 s to live that rested on 20 queued claims, 10 of 12 heard `POOL_FULL` and expired. On f36c083a all 6 committed.

### 062b8f39

The same kind of machine, and the same commands for the surge and the command line. The outage of the pool is [record-3's command](bugs/record-3-receipts-after-an-outage-of-the-pool.md).
Every audit was clean, and every balance was right. **New run 1 of the outage called itself invalid**, for its generator. The machine's CPUs waited for the host's for about 3.5 s in new runs 2 and 3, and under 1 s in the others.

| Surge | Heard "accepted" | Of those, never committed | Taps unpaid | Ordinary taps | Their p50; p99; p99.9; longest, ms | Servers' CPU, µs |
|---|---|---|---|---|---|---|
| Old 1 | 49,479 | 32 | 1.432% | 21,159 | 389; 1,081; 1,603; 7,636 | 766 |
| New 1 | 45,783 | 0 | 1.434% | 21,503 | 395; **1,871; 6,458; 9,969** | 776 |
| Old 2 | 49,502 | 32 | 1.436% | 21,160 | 396; 1,084; 1,600; 5,570 | 743 |
| New 2 | 45,653 | 0 | 1.413% | 21,653 | 394; **1,693; 6,252; 9,718** | **861** |
| Old 3 | 49,479 | 39 | 1.436% | 21,153 | 398; 1,070; 1,680; 7,686 | 767 |
| New 3 | 45,692 | 0 | 1.411% | 21,645 | 394; **1,810; 6,324; 12,331** | 740 |

| Run | Outage of the pool: taps in the second of its return, median; longest, ms | Longest of all taps | Servers' CPU, µs | `pay`: median; worst, ms | `pay --key` |
|---|---|---|---|---|---|
| Old 1 | 5,155; 5,898 | 15,248 | 379 | 293; 351 | 296.5; 352 |
| New 1 | 5,080; 5,769 | 13,744 | 359 | 294; 351 | 296; 353 |
| Old 2 | 5,228; 5,996 | 15,187 | 377 | 293; 348 | 291.5; 347 |
| New 2 | 5,152; 5,673 | 13,366 | 369 | 293.5; 348 | 291; 349 |
| Old 3 | 5,188; 6,138 | 15,505 | 371 | 295; 343 | 297; 372 |
| New 3 | **5,558; 7,332** | 13,007 | 382 | 294; 350 | 295; 350 |

The surge is as it was at 48f671c6, and the command line shows no change. No accepted payment was lost in an outage, and no run of either program met the 5 s.

### 3ed6054d

The same kind of machine, and [record-1's command](bugs/record-1-outcomes-come-late-after-an-outage.md): every replica is killed for 16 s, at 10,000 taps a second.
**Every run called itself invalid**, since its generator was over 100 ms late in 6 to 11 seconds, so the waits are only a guide. The machine's CPUs waited for the host's for 105 s in old run 3, 16 s in new run 3, and under 3 s in the others.

| Run | Audit; late outcomes | Heard "accepted" | Of those, never committed | Taps unpaid | Ordinary p50; p99, ms | Servers' CPU, µs |
|---|---|---|---|---|---|---|
| Old 1 | Failed; 388 | 177,680 | 5 | 0.033% | 383; 17,665 | 240 |
| New 1 | Clean; 0 | 165,120 | 0 | 0.004% | 376; 16,634 | 226 |
| Old 2 | Failed; 113 | 167,245 | 0 | 0.024% | 380; 16,556 | 216 |
| New 2 | Clean; 0 | 164,395 | 0 | 0.003% | 372; 16,664 | 207 |
| Old 3 | Failed; 169 | 174,080 | 3 | 0.034% | 382; 17,360 | 219 |
| New 3 | Clean; 0 | 168,527 | **1** | 0.009% | 383; 16,866 | **262** |

### 81bb9666

This follows the fixes of surge-8, chains-1, chains-2 and ferry-1, which changed the dispatcher's quotes and order of turns. It comes before 15e1a328, which changed the pool again and was not timed here.
The same kind of machine, and the same commands for the evening peak and the surge, one after the other in each run. Neither has a fault, so the generator's added threads for outages play no part.
Every run was valid, with no late second and a clean audit. **The machine's CPUs waited for the host's for 136 s in old run 2 and 92 s in new run 2**, and under 1 s in the others.

No peak had an unpaid tap. Each had 274,169 to 274,172 taps, of which 243,439 were ordinary.

| Peak | Ordinary p50; p99; p99.9; longest, ms | Worst 10 s: p99 | All taps: p50; p99; p99.9; longest | Claim lag p99 of phones; of the busiest merchant | Transactions/s on the plateau | Longest stall, ms | Servers' CPU, µs |
|---|---|---|---|---|---|---|---|
| Old 1 | 345; 504; 615; 959 | 508 | 345; 510; 632; 1,243 | 700; 349 | 8,723 | 108 | 240.2 |
| New 1 | 344; 505; 617; **979** | 512 | 344; 511; 631; 1,235 | 699; 246 | 8,717 | 90 | 246.4 |
| Old 2 | 348; 508; 620; 953 | 520 | 349; 514; 631; 1,258 | 705; 370 | 8,690 | 49 | 265.5 |
| New 2 | **353; 514; 627**; 944 | **529** | **353; 519; 639**; 1,242 | **711; 374** | 8,699 | 80 | **279.3** |
| Old 3 | 342; 501; 615; 961 | 504 | 342; 507; 624; 1,240 | 695; 247 | 8,718 | 69 | 216.1 |
| New 3 | 344; 503; 615; **973** | 508 | 344; 508; 628; 1,237 | 697; 247 | 8,717 | 68 | 237.9 |

Each surge had 92,973 taps, and 1,791 to 1,801 transactions/s on the plateau. The median of all its taps was 30.0 to 30.1 s.

| Surge | Heard "accepted" | Of those, never committed | Taps unpaid | Ordinary taps | Their p50; p99; p99.9; longest, ms | Worst 10 s: p99 (its taps) | Claim lag of phones: p50; p99 | Servers' CPU, µs |
|---|---|---|---|---|---|---|---|---|
| Old 1 | 49,523 | 38 | 1.426% | 21,148 | 393; 1,089; 1,682; 7,170 | 7,170 (11) | 4,422; 46,403 | 794 |
| New 1 | 45,729 | 0 | 1.413% | 21,573 | 395; **1,879; 7,195; 10,878** | **10,878** (50) | **5,599**; 46,020 | 779 |
| Old 2 | 49,495 | 36 | 1.422% | 21,173 | 395; 1,081; 1,591; 7,149 | 7,149 (5) | 4,423; 46,287 | 829 |
| New 2 | 45,626 | 0 | 1.419% | 21,676 | 394; **1,742; 6,367; 9,669** | **9,669** (75) | **5,634**; 45,990 | 791 |
| Old 3 | 49,532 | 35 | 1.428% | 21,157 | 389; 1,069; 1,572; 7,540 | 7,540 (3) | 4,413; 46,435 | 672 |
| New 3 | 45,631 | 0 | 1.422% | 21,667 | 394; **1,662; 6,184; 9,626** | **9,626** (92) | **5,612**; 45,569 | 726 |

- **The peak's percentiles are unchanged**: the ordinary p50, p99 and p99.9 have medians of 344, 505 and 617 ms against 345, 504 and 615. New run 2, on a busy host, is 5 to 7 ms above the old range.
  The longest wait, which is one tap, is above it in the other two, by 12 and 18 ms.
- **The servers may use more CPU at the peak**: a median of 246.4 µs against 240.2, or 2.6%. Each new run is 3 to 10% above the old run before it, but the old runs differ by 23% among themselves.
- The peak's longer stall did not show again: 68 to 90 ms against 49 to 108.
- **No accepted payment was lost in the surge**, against 35 to 38. About 8% fewer hear "accepted".
- **The surge's ordinary p99 is 1.7 to 1.9 s against 1.1**, and its p99.9 is 6.2 to 7.2 s against 1.6 to 1.7. About 500 more taps count as ordinary. All this is much as at 062b8f39, so these four fixes show no further cost in these figures.
- **In the surge a phone's claim lags 5.6 s at the median against 4.4**, over about 1,000 more claims. The earlier sections do not give this figure, so we cannot say since when. We did not trace it.
- The command line, payrolls and outages were not timed again.

## All the costs, as released in 675d7b9a

The peak's and the surge's figures are medians of three runs of `tally bench` each, of 81bb9666 and 0.3.0 in turn, on 32 threads of a virtual AMD EPYC with timers for proofs.
The sections above have the commands and every run, also for `pay`, which was timed at earlier commits. The changelog's upgrade steps name the new waits and refusals.

| Where | Cost |
|---|---|
| The evening peak, at half the load | The same waits: an ordinary tap's p99 is 505 ms against 504. Servers may use about 3% more CPU, which is less than the runs differ by |
| A surge, at 15% of the load | About 8% fewer payments hear `accepted`, and their phones stay online. An ordinary tap's p99 is 1.7 s against 1.1, and its p99.9 is 6.4 s against 1.6. A phone's median claim lag is 5.6 s against 4.4. Wallets of 0.3.0 ask again every 2 s |
| Long chains | A phone stays online for a claim far back in the queue, or a long chain. Beside many long chains, other payments hear `accepted` only up to half the usual wait. A payment on over three queued claims hears `accepted` only when it is sent again, and so may one whose rival waits for its parent. With a short deadline it can be refused where it used to commit |
| A gateway's failure | Nobody hears `accepted` for up to 1.5 s |
| An outage of the ledger | A gateway keeps about 49,000 reads, and refuses more as `OVERLOADED` |
| Slow dispatchers | While all others are slow, a sick one is left later |
| Servers, always | Gateways call each replica's roster twice a second, and tell each other of accepted claims. For each block, a gateway or dispatcher rewrites one small file and a replica two, with no sync. A replica reads each block back from its store. A prover that lists one dispatcher calls it every 10 s for the newest charter |
| A replica's start | It reads its whole checkpoint, and its polls take one more round trip each. A checkpoint's transfer between 0.3.0 and this release sends every file |
| A gateway's or dispatcher's start | It passes on no charter until a replica has shown it one. Until then a wallet that has missed a change of TLS authority cannot connect to it |
| A replica's disk | A segment whose end a power cut has torn stays on it, and counts towards `store.local_bytes` |
| A restore | It reads the log of each saved backup of 0.3.0 |
| A resume | It replays the logs since their checkpoints twice before the replicas do, and reads blocks for up to 10 s more if another copy of the operator's folder ordered controls. Each disk then reads every earlier header once, in the background, from the store if need be |
| Changes of keys | One that shuts a node out orders one more charter first. `replace prover-N`, `replace ticket` and `issue dispatcher` each order one, and the last puts the dispatchers' addresses in it |
| Wallet commands | `pay` takes up to about 4 ms longer, and syncs once more with no key. A webhook post syncs twice more. `restore` takes about a second longer, and `receipt` 2 s with no network. Each `cancel` of an unpaid key takes a transaction, and the claim of a wrongly sealed note a few more. On a slow link `watch` keeps the wallet for up to 30 s to finish a claim |
| `pay_many` | Once a part is paid, the rest can commit after its give-up time, while the call waits or is repeated |
| A device that watches an unbroken stream of notes | It pauses for 1.2 s after every 3 s, for 2.4 s after 10 s and for 4.4 s after 45 s, unless `Options.alone` |
| A rotation on a restored network | It takes two of an account's 255 generations |
| Formats | Checkpoints' files have a hash in their names. The wallet file has version 7 |
