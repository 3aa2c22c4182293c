# tide-4: a job whose patience was raised jumped the queue, and accepted payments expired

**Found by** a model that tested gateways and the pool.

**How it showed.** Clients sent a `Prove` with 5 s of patience, and then again with no limit. They were proved ahead of the whole queue, and about 100 of 192 accepted payments expired. 71001ba does not have it: [record-2's fix](record-2-accepted-payments-miss-their-deadline.md) caused it.

**Cause.** The gateway promised the job by its new patience. The pool knew only the old, and so made it due long before its quote.

**Fix.** `Promise` carries the job's time, and the dispatcher extends the deadline before it sets the due time ([gateways.rs](../../crates/pool/dispatch/src/machine/gateways.rs)).

**Considered and left.** Making no job due before its present quote needs no new field. But a promised job that moves to a longer queue would then lose its rescue.

**Test.** `a_job_that_is_promised_on_more_time_than_it_came_with_keeps_its_place` fails without it. `the_pool_is_told_the_patience_by_which_a_job_is_promised` has the gateway's side.

**Cost.** `Promise`, which no release has, grows by a few bytes.
