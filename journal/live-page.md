# The live page

**Problem.** The page shows the whole network, but each node knows only itself.

Serving it from a gateway would have put the pool's and the replicas' state on the public port, and lost
the page along with that gateway. Requiring Prometheus would have broken "needs nothing else". So the page
runs in `tally up` or `tally page`, and reads the same `/metrics` and `/status` that Prometheus does, once a
second however many browsers are open. Look-ups go through the gateways and are checked as a wallet's are.

The plots are 60 lines of SVG rather than a vendored charting library, since they need only lines, gaps
and marks. Benchmark reports use the same script.

**Choices in the figures.** Every replica counts the same transactions, and one that is catching up counts
them many times faster, so the rate is their median. The wait is from the gateway's door to the receipt:
it leaves out the phone's round trip and time spent holding a ticket, which shows as the `admission` stage.
Only the benchmark measures from the tap.

**What we got wrong.** The page first looked for `pool_offered_total` without labels, while dispatchers
export it by class, so offered load would have stayed blank with no error. An alert on a misspelt metric
is silent in the same way. The browser test now requires that the plots' lines are drawn, and another test
requires that a running network exports every metric that an alert names.
