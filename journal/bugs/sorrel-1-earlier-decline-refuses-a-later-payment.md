# sorrel-1: a payment was refused as `declined` though its signer was never asked

**Found by** a model that tested the fixes of the chain clock, of `accepted` and of the wallet's planner. The fix of moss-4 caused it.

**How it showed.** The signer was away for a server's claim. Ten seconds after its return, a payment that needed that note was refused at once.

**Cause.** A decline and an order each take their place in time from the id of the next call. An idle wallet makes none, so the later order seemed as old as the decline.

**Fix.** A decline uses up an id.

**Test.** `a_claim_that_was_declined_before_a_payment_was_given_does_not_refuse_it`, which failed before the fix.

**Cost.** None.
