# What the fixes cost

We timed 71001ba (old) against c42f4bd (new), alternately, three runs each, with no warm-up. Later commits were not timed.
Each run was to have three parts: the evening peak, a surge, and the wallet's command line. **The evening peak failed to start, so its cost is not measured.**

The machine was a virtual AMD EPYC with 32 hardware threads and 125 GiB, which ran nothing else. Its host had other tenants: its CPUs waited for the host's
for 10 s in all in old run 3, for 20 s in new run 3, and for under 0.5 s in each other run. Both programs were built with `cargo build --release --locked`.
Proofs are 200 ms **timers** throughout, so nothing here measures proving. The tables are in the order of the runs.

## The evening peak: no figures

```sh
tally bench workloads/evening-peak.toml --out peak --scale 0.5 --set wallets=500000 --set 'bursts=[]' --until 60
```

All six runs exited with 1 at once: "`payer_skew` names wallet 500999, of only 500000". The mistake was in our command, and our small trial had hidden it by emptying the skew.
With `--set wallets=501000` both programs take the workload. We tried that only for 3 s at `--scale 0.02` on a busy machine, which measures nothing.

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

- **Nothing follows about the evening peak**: neither its waits nor its CPU. The surge has about a tenth of its transactions a second, and cannot stand in for it.
- **A payment from the command line takes about 4 ms longer**, or 1.4%: a median of 291.5 against 287.5 ms with no key, and 295.5 against 291.5 with one. Every new run is above the old range.
  That is with a nearly empty wallet, on loopback, on this disk.
- **The surge's slowest ordinary taps are slower in every new run.** The p99.9 is 2.2 to 3.1 s against 1.6, and the longest wait 7.6 to 12.0 s against 5.3 to 7.6.
  The p99.9 rests on about 21 taps a run, and the worst 10 s on one. We did not trace it.
- The surge's p50 is unchanged. Its p99 has a median of 1,095 ms against 1,082, which is 10 ms above the old range, and the ranges touch.
- **Fewer accepted payments are lost, but some still are**: 17 to 20 against 28 to 44. About 1% fewer hear "accepted", and the share of unpaid taps is only 0.02 points lower.
- No cost in the servers' CPU shows in the surge: 767 to 852 µs against 780 to 839. Two new runs are below the old range and one is above it, so we claim no gain either.
- Faults, real proofs, separate machines and large wallets were not timed.
