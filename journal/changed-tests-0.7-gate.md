# Tests changed with the window of jobs

| Test | What changed | Why |
|---|---|---|
| Every scene of `lab/sim` that has a scale | A gateway's smallest full batch, and the few jobs that are no queue, shrink with the scale | Each job stands for many. No limit, load or seed changed |
| `a_spike_that_fits_loses_no_payment_to_a_ledger_that_limps` | It also fails if a payment is refused, or the spike's p99 is 4 s. It is still expected to miss its share | Those hold now, also [with a credit that binds](credit-and-delay.md) |
