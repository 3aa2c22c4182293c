# twins-2: a payment on many claims hears `accepted` before the pool has spaced them out

**Found by** a model that tested the fixes to gateways and the pool. 71001ba has it too.

**How it showed.** A payment with 30 s to live, on 70 queued claims in a busy pool, heard `accepted` and expired, in 5 of 6 runs.

**Cause.** Lifted claims counted as in time until the pool quoted them again. Their true places come only at the dispatcher's next tick, and the standby confirms sooner.

**Fix.** A payment that lifts more than three queued claims is not promised for 1 s ([rules.rs](../../crates/gateway/machine/src/jobs/rules.rs)). It hears `POOL_FULL` and stays queued, and a repeat is judged by the new quotes. In three reruns it was not called accepted.

**Ruled out, by reasoning.** Waiting for each claim's next quote would not do, since the first after a lift comes before the chain is ordered.

**Limits.** This rests on the quotes coming within 1 s, as the wait for a new job's first quote does. A payment on up to three claims is still promised on its own quote.

**Test.** `a_payment_on_many_claims_is_not_accepted_before_the_pool_has_spaced_them_out` fails without it.

**Cost.** Such a payment needs one more call to hear `accepted`. Each job is 16 bytes larger.
