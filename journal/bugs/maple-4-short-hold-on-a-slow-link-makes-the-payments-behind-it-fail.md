# maple-4: a hold that was shorter than the way to a block made the payments behind it fail

**Found by** a model that tested the wallet's fixes for 0.6.0. No release had it.

**How it showed.** On a link with a round trip of 0.9 s, a hold of 1 s and the two payments after it all gave up.

**Cause.** Since the fix of charge-9, no attempt outlasts a hold in it. Each one expired, and was built again with the same hold in front and the same payments aboard.

**Fix.** A hold whose length set the deadline of an attempt that came to nothing goes behind all orders that wait, and joins no transaction of theirs. It is tried until its give-up time.

**Other options.** Failing the hold at its first expiry would also fail one of 30 s in a pool's restart. A transaction of its own at the front is not enough, since the payments would be built on it.

**A false alarm.** This fix was first left out, since seed 0 of the simulation `upgraded_accounts` then ended with "no progress … NoPower". The trace showed a fault of the simulation, to which the change had only led that run.
The ward's phone is given to the heir with its unfinished orders. One of them set the ward's old policy, and so handed the account back to the ward's key, which no simulated device held any more. Its notes then stayed unclaimed, rightly.
A real wallet refuses such a policy unless it is called a hand-over. The simulation now gives the phone back to the ward in that case, and still demands that every note is claimed.

**Test.** `holds::ends::a_hold_that_is_shorter_than_the_way_to_a_block_lets_payments_pass`.

**Cost.** A payment that comes during such an attempt waits for it to expire. Payments that pass a hold may spend the money that it needed. A hold that is too short for its link still gives up.
