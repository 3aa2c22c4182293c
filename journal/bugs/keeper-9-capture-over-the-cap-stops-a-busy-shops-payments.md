# keeper-9: one capture over the balance cap stopped a busy shop's payments for its whole give-up time

**Found by** a model that tested the fixes to wallets and to a shop's books.

**How it showed.** Beside 35 sales a second, a capture that did not fit gave up after 20 s, and a payment waited behind it. It came with the planner's budget, and was never released.

**Cause.** The refusal waited until no attempt was under way, and the claims of new sales never let that happen.

**Fix.** It waits only for attempts with orders, as the refusal of an overdraft does.

**Test.** `holds::queues::a_stream_of_claims_does_not_put_off_the_refusal_of_a_capture_over_the_cap`.

**Cost.** None.
