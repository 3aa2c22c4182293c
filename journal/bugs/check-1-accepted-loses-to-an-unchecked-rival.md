# check-1: an accepted job loses its nonce to an earlier rival that a peer holds unchecked

**Found by** a model that ran the independent check.

**How it showed.** While the provers were paused, one job went to gateway-0, and 6 s later another for the same nonce went to gateway-1. When they resumed, the second heard `accepted`, and the first committed 30 to 40 ms later.
That befell 2 of 1,876 accepted jobs in three pauses.

**Cause.** A gateway answered a peer's hold only with the rivals that a kernel had checked. Among its own jobs it already waited for an earlier one that was still being checked.

**Fix.** It now names an unchecked rival too, with a hold of a third kind, and asks the pool for that check ([rivals.rs](../../crates/gateway/machine/src/jobs/rivals.rs)). That hold keeps any other intent from being called accepted, and ends when the job does.
A firm hold would not do, since a stranger's forgery could then make claims yield. An unchecked hold is not answered with another, or a stream of forgeries at two gateways could keep the exchange going.
Peers keep one hold for each intent, so a gateway now tells them the firmest and longest among its copies. Otherwise a forged copy would replace the owner's hold.

**Result.** One rerun of the three pauses lost none of 2,301 accepted jobs. The race is rare, so the test below is the better evidence.

**Tests.** In [rivals.rs](../../crates/gateway/machine/tests/rules/rivals.rs), `an_earlier_rival_that_is_unchecked_at_a_peer_stands_until_it_proves_a_forgery` fails without the fix. The two after it guard against the forgeries.

**Cost.** `Promised` has one more field. A forgery at another gateway delays `accepted` until its check, as one at the same gateway did. A gateway of 71001ba names no rivals, so the gap stays until it is upgraded.
