# tide-1: twins-2 still showed if the claim just below the payment had no quote

**Found by** a model that tested gateways and the pool.

**How it showed.** A payment on 70 queued claims heard `accepted` and expired, if the top claim was proved already or the chain was sent at once. 71001ba has it too.

**Cause.** [twins-2's fix](twins-2-payment-on-claims-is-accepted-before-their-quotes.md) counted claims only down to the first that had no quote.

**Fix.** It counts every ancestor that has no proof ([rules.rs](../../crates/gateway/machine/src/jobs/rules.rs)).

**Test.** `nor_is_it_if_the_claim_just_below_it_has_no_quote` fails without it.

**Cost.** A few more payments on claims need a second call to hear `accepted`.
