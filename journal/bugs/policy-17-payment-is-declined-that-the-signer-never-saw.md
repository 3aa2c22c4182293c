# policy-17: a payment was `declined` though the signer never saw it

**Found by** a model that tested policies and tiers.

**How it showed.** While the signer thought about a payment of 10, one of 20 was posted. Both were declined.

**Cause.** A refusal spreads to the waiting payments that are at least as large, which is right for a limit.

**Fix.** A signer's refusal spreads only to a payout's other rows.

**Test.** `holds::ruled::a_payment_that_waits_behind_a_declined_one_is_shown_to_the_signer`.

**Cost.** None.
