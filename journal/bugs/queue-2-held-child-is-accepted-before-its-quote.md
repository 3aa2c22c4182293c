# queue-2: a job that was held in the pool hears "accepted" before its quote

**Found by** a model that tested [record-2's fix](record-2-accepted-payments-miss-their-deadline.md).

**How it showed.** With one gateway and 5 proofs a second, the first of a chain of 20 payments arrived 1.5 s after the rest, which had 4.5 s to live. Fifteen heard `accepted` with a wait of 200 ms, and five of those expired.

**Cause.** A job that finds a slot gets no quote, so the gateway takes no quote to mean one proof's time. A new job's caller waits a second, in which any quote comes.
These callers had spent their second waiting for the parent, so each was answered in the step that released its job.

**Fix.** A job with no quote is not promised until the pool has been free to prove it for that second ([promises.rs](../../crates/gateway/machine/src/jobs/promises.rs)).

**Test.** `a_job_that_has_waited_for_its_parent_is_not_accepted_before_the_pool_has_quoted_it` in [quotes.rs](../../crates/gateway/machine/tests/rules/quotes.rs) fails without the fix.

**Cost.** In that second, a `GetOutcome` whose wait ends hears `pending` of such a job.
