# record-2: with no fault, accepted payments miss their deadline

**Found by** a model that read the record. [An earlier entry](../accepted-too-late.md) had left 33 of them unexamined.

**How it showed.** This run lost 17 to 20 of about 49,000 accepted payments. A client of the raw API lost every one whose quote was past its deadline.

```sh
tally bench workloads/surge.toml --out run --offline-when-accepted --scale 0.15 --set wallets=120000 --scale-time 0.25 --until 80 --set give_up_s=30
```

**Cause.** We traced each wallet's events in a debug build at half that scale, which lost 16. All were later taps of phones that had been offline until an earlier payment's deadline.

- Fifteen were in or behind an attempt that had under 4 s left, and was quoted 1.3 to 3.2 s. The wallet allowed a quarter over the quote, but the pool keeps back over 0.4 s for the commit, and more when commits are slow. The gateway said `accepted` whatever the quote.
- One had 30 s left, and the tap before it committed. Its phone was of the kind that sends old attempts again, and such phones rebuild theirs when they come back. We infer that a dropped attempt took the nonce.

**Fix.**
- The gateway promises a job only if its wait, a quarter more, 2 s and its margin for slow commits fit in its time, and likewise for its ancestors ([promises.rs](../../crates/gateway/machine/src/jobs/promises.rs)).
  Any other stays queued, and its sender hears `POOL_FULL` with the wait and `is_queued`. A wallet then waits as before, and does not tell its user to leave.
- The pool is told of each promise. A promised job that is still queued after the longest wait that could have been promised goes first (since replaced by [the line](../../crates/pool/dispatch/src/machine/promised.rs)). That starved payments, until [queue-1](queue-1-due-claims-starve-accepted-payments.md) bounded it. A job that its check puts back is quoted again before the gateway hears of the check.
- The wallet does not say `accepted` while an attempt that it has dropped may take the nonce, and asks again when that has expired.

**Result.** Three runs of that command on a release build of 9052460d lost none of 45,897, 45,854 and 45,933, with clean audits and 1.44 to 1.51% of taps unpaid.
The machine was shared and its generator ran late in 2 to 24 seconds, so the benchmark calls all three invalid. On the same busy machine 04ffbbc lost 133 of 49,724.

The p99.9 of ordinary taps rose to 6.1 to 6.5 s, and that is mostly a matter of who is counted. A tap is not ordinary if its phone goes offline, so each phone that stays adds its wait in the queue.
Of about 200 ordinary taps a run that took over 2 s, 91 to 94% came while the same payer had an earlier payment open. Without such taps the p99.9 was 1.8 to 2.0 s.
The trace before this fix showed the same of 18 of the 20 slowest, which explains [the rise since 71001ba](../cost-of-the-fixes.md): wallets had begun to stay when the payment below may miss its deadline.

**Tried and wrong guesses.**
- The earlier entry guessed at waits far over their quotes. We saw no sign of that, nor of overtaking. The pool's rule covers what a quote cannot know: payments that pass a claim, tickets, and a pool that shrinks.
- Silence, or `pending`, would hide the wait from older wallets, which need it to replace a hurried attempt. Refusing the job outright would fail payments that a growing pool makes.

**Tests.** Among them are `a_job_is_accepted_only_if_its_wait_ends_well_before_its_deadline_and_its_patience`, `a_promised_job_that_is_overtaken_is_proved_in_time_and_no_sooner_than_it_must_be` and `a_payment_is_not_called_accepted_while_an_attempt_that_it_dropped_may_take_its_nonce`.
They are in [quotes.rs](../../crates/gateway/machine/tests/rules/quotes.rs), the dispatcher's [promises.rs](../../crates/pool/dispatch/tests/machine/promises.rs), and the three last added to the wallet's pool.rs. Each fails with its fix taken out.
The case of 60 raw payments on real processes fails on 04ffbbc, and passes now.

Six tests of the gateway had jobs accepted on quotes that they could not afford. Their pool now quotes less than it takes, and two have 4 s of patience in place of 2 and 3.
The simulation counted a payment as lost if its `accepted` arrived after its block. It now fails if that answer's tip is at or past the block, and else counts it as committed.

**Cost.** About 7% fewer payments hear `accepted` in that run. A wallet of 71001ba sends an unpromised job again every 2 s or so. Such a job has no standby, so it loses its place with its gateway. One more message goes to the pool for each promise.
