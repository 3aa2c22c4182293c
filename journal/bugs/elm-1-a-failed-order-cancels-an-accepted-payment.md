# elm-1: an order that failed on one device cancelled another's accepted payment

**Found by** a model that tested reservations with real wallets, before their release.

**Cause.** Whatever moved nothing and came after the grant could pass a reservation. That was meant for a cancel, but a wallet also voids the key of every order that fails. The simulation's oracle made the same mistake.

**Fix.** The wallet says in `is_cancel` whether its user asked (the withdrawal of a request does not count: elm-3), and the gateway holds back the rest. For a wallet that does not say, it holds back what has over half an hour to live.

**That fix broke released wallets.** Their cancel looks like their void, so it was held back too, and they heard `too_late`. [The filter of keys](../whose-cancel.md) mends that.

**Test.** `a_void_waits_for_an_accepted_payment_unless_it_may_be_that_ones_cancel`. The oracle excuses a void only if its device's user has cancelled something, and `tally-sim --rivals` sends such voids.
