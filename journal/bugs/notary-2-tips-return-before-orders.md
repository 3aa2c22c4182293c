# notary-2: a notary that was lost got its tips back a minute before its orders

**How it showed.** The notary was rolled back under a running network, to before a freeze that it had witnessed. `tally status` was well 13 s later. Every replica was then rolled back, and an old copy of the operator's folder resumed with no warning. The freeze was gone.

**Cause.** The leader writes a tip every second, so the notary looked whole at once. Replicas looked for their last order there only once a minute, since that look listed every order.

**Fix.** The look is one read by name, and each replica makes it as often as it writes a tip. So the orders are missing for about as long as the tips are, which is the second that the limits state.

**Test.** `a_notary_that_is_emptied_gets_its_orders_back_along_with_its_tips`.
