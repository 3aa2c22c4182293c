# The block interval

## The problem

A payment waits half an interval on average for its seal, so a short one is quicker. But a transaction lives for
60 blocks, and a phone that proves for itself must finish within 52 of them. It is a genesis setting, so all four
candidates are the same code (84cafe2) with `--block-interval-ms`.

## Figures

Three seeds each, with timer proofs and clean audits.

- **The wait:** `tally bench workloads/evening-peak.toml --scale 0.05 --until 45 --set give_up_s=5 --set wallets=600000`.
  The four intervals ran side by side on an otherwise quiet 32-core machine, and all runs were valid.
- **Slow phones:** `tally bench workloads/slow-phones.toml`. The pool is all but gone, and phones take a median of 8 s
  to prove, 40 s at the 99th percentile. The machine was busy and 3 of the 12 runs were invalid, which matters little
  to a share that is decided by seconds.

| Interval | A phone has | Ordinary p50, ms | Ordinary p99, ms | Slow phones' taps left unpaid |
|---|---|---|---|---|
| 125 ms | 6.5 s | 383, 380, 381 | 688, 678, 688 | 42%, 45%, 42% |
| **250 ms** | 13 s | 452, 453, 452 | 780, 767, 775 | 6.8%, 6.1%, 4.1% |
| 500 ms | 26 s | 586, 585, 585 | 968, 962, 984 | 0, 0, 0 |
| 1,000 ms | 52 s | 839, 842, 834 | 1,422, 1,421, 1,418 | 0, 0, 0 |

## The choice

250 ms is the longest interval that keeps the p99 under 850 ms. Halving it gains 90 ms, and takes the fallback from over a third
of these phones just when the pool is down. It would also halve the longest queue that the pool can keep.

## Failures

We ran the wait twice before, beside compilers. All 24 of those runs were invalid, with p99s from 1.7 s up, and six
failed their audit with late answers. A twentieth of the load is not small enough to ignore the neighbours.
