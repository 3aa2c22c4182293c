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

## Two answers that were not true

The look-up box sought a bare id in the last 480 blocks, and before those only in blocks that hold notes. A mint or a claim makes no note, so an older one was "not found by a search of blocks 0 to N".
Saying what had been searched would have been true and of little use, and reading every header takes a call for each empty block. Every transaction changes the accounts' root, so no transaction lies between two blocks whose roots are equal.
The search now splits a range in eight wherever its ends differ, newest part first. One mechanism replaces both, and the range that it names is searched whole.

The page plotted waits of 16 s as a p99 of 59 s, since the histogram had no bucket between 15 and 60. From 0.3 s to two minutes each bucket is now at most a third above the last, and the same waits plot as 20 s or less. That takes 40 buckets in place of 22. The old bounds all stay, for the alert rules.
