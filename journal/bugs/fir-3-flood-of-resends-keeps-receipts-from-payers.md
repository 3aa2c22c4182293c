# fir-3: a flood of resends keeps receipts from payers whose payments have committed

**Open.** **Found by** a model that wrote none of it, on the gate of d643c009. Each figure is from one run.

**Seen.** Two gateways shared 40% of a core, at 300 taps a second with deadlines of 8 s. For 15 s each read and submission was made 40 times (`flood = [8, 23, 40]`).
The gate refused no call of the kinds `payments` or `retries`. Yet 138 of the 4,091 taps in the flood took over 2 s, and the p99 was 8.1 s, which is the deadline. 131 outcomes were late by the clock, and the audit excused them all. Only one payment expired.

Servers of 0.6.0 made 1,018 taps take over 2 s, and 49 outcomes late by the clock. So the gate is better for most, and worse for those few.

**Cause, not confirmed.** A `Prove` whose intent was let in before is of the kind `receipts`, whoever sent the first copy. If a resend overtakes the payer's own call, that call shares the flood's kind and its long pause. A new wallet sends nothing during a pause, though its payment has committed.

A flood is meant to refuse only its own kind and sender. This one holds up payers who sent one call.
