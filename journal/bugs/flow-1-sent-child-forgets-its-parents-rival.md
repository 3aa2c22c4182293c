# flow-1: a payment was accepted while a sent ancestor had a rival

The simulation's storm of rivals found it, when the fix of crush-1 changed what its seeds do.

**How it showed.** Two gateways had rivals for an account's first nonce, and each knew of the other's. One also had three payments on top of its own. It promised nothing for 56 s.
Then it sent the first two of its chain to the log, said `accepted` to the second and those above it, and 0.1 s later lost the nonce.

**Cause.** A job that went into a batch was given the footing of one that stands on its account's own state. That is true of its order, since its parent has been sent. But it also forgot that an ancestor was contested.

**Fix.** It keeps its parent's word on that.

**Test.** `a_payment_is_not_accepted_while_a_sent_ancestor_has_a_rival`.

**Cost.** One look-up for each transaction that is sent on top of an uncommitted one.
