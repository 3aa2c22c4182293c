# twins-1: a job hears `accepted` while its own gateway holds the rival that beats it

**Found by** a model that tested the fixes to gateways and the pool. 71001ba has it too.

**How it showed.** While the provers were paused, a payment and then its rival went to one gateway. When they resumed, the first heard `accepted` and lost its nonce, in 76 of 80 pairs.

**Cause.** Among a gateway's own jobs an unchecked rival counted only if it had come first. But the pool gives the later of two rivals the earlier place.

**Fix.** Any rival that is being checked counts, as a peer's already did ([rivals.rs](../../crates/gateway/machine/src/jobs/rivals.rs)). One rerun lost none of 80.

**Test.** `a_later_rival_that_is_unchecked_at_the_same_gateway_stands_until_it_proves_a_forgery` fails without it.

**Cost.** A later forgery delays `accepted` until its check, so a stream of them can keep a phone online until its payment commits. They do not delay the commit.
