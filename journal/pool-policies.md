# Pool policies: wait against cost

All figures are from `tally pool-sim`, one seed each unless said. They are in virtual time, so the
busy machine does not affect them. Cost is prover-seconds paid for, joining included, over those that
the committed proofs took. The tables are at a tenth of full size
(`--scale 0.1 --set 'payee_skew=[[0,2,0.2]]' --compare`, commit 8d06ee4). That size gave a p99 of
55.7 s on `surge.toml`, against 56.4 s at full size and 55.0 s at 10,000 provers.

## What we learned

- **The order of the queue matters more than the scaler.** In an unforeseen surge, tickets with
  Kubernetes' algorithm give a p99 of 63 s, and a first-come queue with our scaler 152 s. We expected
  the scaler to count for more, but a five-fold surge sends either one to the maximum within a minute.
- **Newest-first serves the median and starves the tail:** 130 s against 60 s, and 1.4% of the taps
  in `surge.toml` give up.
- **Only the forecast removes the wait cheaply.** Without it, a fifth of `expected-surge.toml` is unpaid.
- **Headroom buys little until it covers the payments.** 200% hides the surge from payers, as claims
  wait, and 100% already makes a week cost 2.04. We ship 25%, which leaves a week at 1.37.
- **On an ordinary week the baseline is nearly as good.**

## A surge on a pool that has settled

`surge.toml` with the surge at 600 s, so that each headroom is in place, and `give_up_s = 600`, so
that every p99 is finite. 400% is the five-fold reserve. At this size the square-root rule gives about
25% anyway, so the row for 10% does not show what it would cost in wait at full size.

| policy | p50 | p99 | worst 10 s, ordinary p99 | unpaid | claim lag p99 | waste | provers serving | cost |
|---|---|---|---|---|---|---|---|---|
| tickets, headroom 25% | 0.55 s | 59.9 s | 63.2 s | 0 (0.00%) | 173.3 s | 0.11% | 41 | 1.54x |
| first-come, Kubernetes at 0.8 jobs a slot | 11.5 s | 168.6 s | 230.4 s | 0 (0.00%) | 146.0 s | 0.53% | 41 | 1.48x |
| tickets, Kubernetes at 0.8 jobs a slot | 0.57 s | 63.3 s | 64.5 s | 0 (0.00%) | 190.6 s | 0.14% | 41 | 1.53x |
| first-come, headroom 25% | 9.74 s | 151.6 s | 212.0 s | 0 (0.00%) | 127.0 s | 0.53% | 41 | 1.50x |
| newest-first, headroom 25% | 0.52 s | 130.3 s | 175.1 s | 0 (0.00%) | 214.3 s | 0.02% | 42 | 1.54x |
| tickets, headroom 25%, no forecast | 0.55 s | 59.9 s | 63.2 s | 0 (0.00%) | 173.3 s | 0.11% | 41 | 1.54x |
| tickets, headroom 10% | 0.55 s | 60.0 s | 63.2 s | 0 (0.00%) | 173.6 s | 0.10% | 41 | 1.54x |
| tickets, headroom 50% | 0.54 s | 47.3 s | 50.4 s | 0 (0.00%) | 166.1 s | 0.10% | 44 | 1.58x |
| tickets, headroom 100% | 0.53 s | 26.5 s | 28.4 s | 0 (0.00%) | 162.0 s | 0.12% | 49 | 1.69x |
| tickets, headroom 200% | 0.48 s | 0.81 s | 0.94 s | 0 (0.00%) | 112.6 s | 0.17% | 59 | 1.89x |
| tickets, headroom 400% | 0.47 s | 0.79 s | 0.83 s | 0 (0.00%) | 0.76 s | 0.02% | 78 | 2.31x |

## surge.toml as it is

The surge comes at 60 s, before any extra headroom has joined, so we leave those rows out.

| policy | p50 | p99 | worst 10 s, ordinary p99 | unpaid | claim lag p99 | waste | provers serving | cost |
|---|---|---|---|---|---|---|---|---|
| tickets, headroom 25% | 0.60 s | 55.7 s | 58.1 s | 0 (0.00%) | 171.3 s | 0.14% | 65 | 1.58x |
| first-come, Kubernetes at 0.8 jobs a slot | 13.4 s | never | never | 15086 (3.77%) | 139.6 s | 0.65% | 62 | 1.52x |
| tickets, Kubernetes at 0.8 jobs a slot | 0.83 s | 63.0 s | 64.0 s | 0 (0.00%) | 193.9 s | 0.18% | 62 | 1.56x |
| first-come, headroom 25% | 12.9 s | never | never | 8185 (2.04%) | 120.8 s | 0.63% | 64 | 1.53x |
| newest-first, headroom 25% | 0.54 s | never | never | 5695 (1.42%) | 224.4 s | 0.03% | 65 | 1.58x |

## expected-surge.toml

| policy | p50 | p99 | worst 10 s, ordinary p99 | unpaid | claim lag p99 | waste | provers serving | cost |
|---|---|---|---|---|---|---|---|---|
| tickets, headroom 25% | 0.47 s | 0.79 s | 0.82 s | 0 (0.00%) | 0.76 s | 0.02% | 53 | 2.42x |
| first-come, Kubernetes at 0.8 jobs a slot | 12.6 s | never | never | 72648 (28.14%) | 115.1 s | 0.22% | 53 | 3.44x |
| tickets, Kubernetes at 0.8 jobs a slot | 6.64 s | never | never | 61843 (23.96%) | 178.0 s | 0.04% | 53 | 3.34x |
| first-come, headroom 25% | 0.47 s | 0.79 s | 0.83 s | 0 (0.00%) | 0.76 s | 0.02% | 53 | 2.42x |
| newest-first, headroom 25% | 0.47 s | 0.79 s | 0.84 s | 0 (0.00%) | 0.76 s | 0.02% | 53 | 2.42x |
| tickets, headroom 25%, no forecast | 3.65 s | never | never | 55945 (21.67%) | 167.9 s | 0.06% | 55 | 3.32x |
| tickets, headroom 10% | 0.47 s | 0.79 s | 0.83 s | 0 (0.00%) | 0.76 s | 0.02% | 48 | 2.24x |
| tickets, headroom 50% | 0.47 s | 0.79 s | 0.83 s | 0 (0.00%) | 0.76 s | 0.02% | 56 | 2.56x |
| tickets, headroom 100% | 0.47 s | 0.79 s | 0.83 s | 0 (0.00%) | 0.76 s | 0.02% | 60 | 2.67x |
| tickets, headroom 200% | 0.47 s | 0.79 s | 0.83 s | 0 (0.00%) | 0.76 s | 0.02% | 65 | 2.87x |
| tickets, headroom 400% | 0.47 s | 0.79 s | 0.83 s | 0 (0.00%) | 0.76 s | 0.02% | 76 | 3.25x |

## A week

| policy | p99 | worst 10 s, ordinary p99 | cost |
|---|---|---|---|
| tickets, headroom 25% | 0.79 s | 1.05 s | 1.37x |
| tickets, headroom 100% | 0.79 s | 1.01 s | 2.04x |
| first-come, Kubernetes at 0.8 jobs a slot | 0.79 s | 1.05 s | 1.47x |

A tenth of the size is 180 million payments and 5 CPU-minutes. Small pools cost more: a fiftieth gave
1.63. To check cutting the week into 56 parts, we also ran a tenth in one piece, with the scaler
recording its own history (just before 087a8e7): 1.38 against 1.37, and the same p99.

At full size (ab371a4) the shipped policy costs 1.34, with a p99 of 0.79 s, and 0.85 s in the worst
10 s. We expected 50 CPU-minutes and it took 112, on a machine that was also compiling.

## Tuning the baseline

It counts running jobs as well as queued ones, drops a job that could not commit in time, backs off
with full jitter, and sends a refused phone to its own prover if it has one. The p99 on `surge.toml`
with `give_up_s = 600`:

| Queue limit | Back-off up to 2 s | 8 s | 32 s |
|---|---|---|---|
| 1 s | 204 s | 188 s | 220 s |
| 5 s | 196 s | 184 s | 215 s |
| 13 s | 179 s | **175 s** | 208 s |
| none | 202 s | 208 s | 222 s |

Targets of 0.5, 0.65 and 0.8 or more jobs a slot gave 156, 168 and 179 s with a limit of 10 s. We use
0.8, which is the same spare capacity as our 25%. We did not try a higher target on the week, where
it would cost less.

## The shipped pool at full size

Measured just before 087a8e7, but for the last row.

| Run | Result |
|---|---|
| `surge.toml` | p99 56.4 s, waste 0.21%, slots at least 97.1% used, all taps and claims finished, ordinary p99 under 1 s 75 s after the first new prover |
| with `give_up_s = 15` | slots at least 97.1% used |
| `expected-surge.toml` | ordinary p99 0.80 s in the worst 10 s, 522 provers serving |
| `surge.toml --scale 10` | p99 55.0 s, waste 0.14%; 7 CPU-minutes on one thread |

Impatient and patient phones tie. Over ten seeds at a fifth of the size their mean waits, about
14.7 s, differed by -0.09 to +0.16 s, and each was ahead five times.

Our first reading of slot use was 94.8%. It counted the provers at the end of each second, while 13
a second were joining. Counted in the middle of the second, the same run gives 97.1%.

The simulated ledger commits 28 ms after a seal at any load, and a slot loses 2 ms between jobs. Real
processes that are short of CPU will do worse on both.
