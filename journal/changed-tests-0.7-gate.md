# Tests changed with the window of jobs

| Test | What changed | Why |
|---|---|---|
| Every scene of `lab/sim` that has a scale | The leader's credit, and a gateway's smallest full batch, shrink with the scale | The credit never bound, so a queue stood in the ledger that really stands at the gateways. No limit, load or seed changed |
| `a_spike_that_fits_loses_no_payment_to_a_ledger_that_limps` | It also fails if a payment is refused, or the spike's p99 is 4 s. It is still expected to miss its share | Those hold now |
