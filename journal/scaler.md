# Sizing the pool

## The problem

A prover joins 120 to 180 s after its order, and load can rise five times in 30 s. Nothing that the
scaler does helps before then, so what counts is how soon it orders enough: each second lost adds
about half a second to the longest wait. The same settings must also follow a week for at most 1.4
times the prover-seconds that the proofs take. Figures here are from `tally pool-sim`; the
comparison with other policies is in `pool-policies.md`.

## Decisions

**A climb is three rises in a row, not a fitted slope.** On paper, a line through five one-second
counts of 3,000 has a standard error of 17 a second squared. Carried over 180 s that is 3,000 jobs a
second, the whole load. A significance test removes that but still takes a step for a climb. A step
can straddle one block and so make two rises, never three, so we use the least of the last three,
less two deviations of Poisson noise. We use payments only, because claims trail them by up to 3 s
and smear a step into a ramp. We did not build the fitted slope.

**Orders are cheap to take back.** We order for up to four times the present rate and cancel what
is not needed 30 s after the climb ends, well before it joins.

**How long nodes are kept depends on whether the load was forecast.** Kubernetes' 300 s would keep
the peak pool of `expected-surge.toml` to the end of the run, about 740 provers on average by
arithmetic, against a limit of 600. A short hold for every load would give back the nodes between
two waves. So a load within 10% of the forecast is held 30 s, and a surprise 300 s. The file then
runs on 522 provers, with an ordinary p99 of 0.80 s in its worst 10 s.

**The forecast is the median day, or the same weekday.** The highest day would pay for one freak
surge on each of the next seven. Each day is scaled by today's level, or weekdays would size weekends.

**The scaler names the nodes.** Our first draft stopped an order that never showed in the provider's
list and ordered new names. A list that is only late, or always empty, then makes it order again and
again. Repeating `start` with the same names cannot make a second node, whenever the scaler dies.

**The local provider lives in the supervisor.** As children of the scaler, provers would either die
with it or be left behind by Ctrl-C.

**A node's number gives its zone.** The scaler knew nothing of zones, so orders for a lost region counted as capacity for seven minutes. A zone in the roster would
be lost with the file, and the provider lists only names. With `zones`, each gets an equal part, the headroom covers the loss of one, and a lost zone keeps one order, which shows its return.
In the machine's test, three zones of 40 are two of 60 within 170 s of a loss. It has not run against a real provider.

## Shapes that it was not designed around

A quarter of full size, from 1,900 payments a second with no history, and no phones that prove
except in the last row. Each cell is the p99 wait and the cost.

| Shape | First version (2f131d0) | Shipped (087a8e7) |
|---|---|---|
| A step to 3x | 34.5 s, 1.85 | 34.0 s, 1.87 |
| To 5x over 5 minutes | 13.9 s, 1.49 | 10.0 s, 1.52 |
| To 5x over 20 minutes | 0.79 s, 1.39 | 0.79 s, 1.40 |
| 3.7x for 15 s | 11.9 s, 2.25 | 11.9 s, 2.56 |
| Three waves of 3x, 340 s apart | 27.8 s, 2.60 | 27.7 s, 2.74 |
| The surge of `surge.toml`, on a pool that had settled | 59.7 s, 1.54 | 57.6 s, 1.55 |

No tap went unpaid. We made two changes after seeing the first column, so the second is no longer a
blind test. Blocks of 1, 4, 16 and 64 s saw the five-minute ramp late, so we added the sizes between.
And overload hides demand, because a payment that waits makes no claim: after the first wave the pool
settled at 130 nodes and the next needed 151. The load now includes the claims that payments imply.
That costs more on a short spike, which is answered with nodes that arrive after it and stay 5 minutes.

## Mistakes that the tests caught

- With no figures every node looked missing, and the wanted size was exported as 0. An outside
  autoscaler that followed the metric would have emptied the pool.
- The slots behind a silent dispatcher were taken for a shortage, and nodes were ordered for it.

## A forecast that is a little low

On a starved machine, a small `expected-surge.toml` kept its peak pool almost to the end: 77 provers on
average, against 53 in the simulation. Our reading is that taps delayed by a stall arrived together and
passed the forecast by 10%, which made the whole peak a surprise to be held for 300 s. A day that is
simply busier than the last ones does the same. Now only the excess over the forecast is held (153f5ae).

| Peak, at a fifth of full size | Provers serving, before | After | Worst 10 s, both |
|---|---|---|---|
| As in the file | 109 | 109 | 0.83 s |
| 16% higher | 157 | 122 | 0.83 s |

A week at 3% of full size costs the same before and after.
