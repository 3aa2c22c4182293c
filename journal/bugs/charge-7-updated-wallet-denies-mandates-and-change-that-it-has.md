# charge-7: just after its update from 0.4.0, a wallet denied mandates and money that it had

**Found by** a model that tested holds and mandates.

**How it showed.** `collect` gave `not_found` for most of 600 mandates, and a payment failed as an overdraft.

**Cause.** 0.4.0 read past holds and their change. The migration left them to the cross-check, for which nothing waited.

**Fix.** The migration notes how far the mailbox was read. Until a gateway has listed that part again, each sync, claim and order waits for it.
That missed an order that 0.4.0 left unfinished, or that was given offline, since no call waits for those. So the state machine itself now calls nothing an overdraft until then, and the wallet lists the mailbox in the background while it has work.

**Test.** `the_first_payment_after_an_update_finds_the_change_that_was_passed_over` and `an_order_from_before_an_update_finds_the_change_that_was_passed_over`, in `wallets::migrated`.

**Cost.** The first command after that update takes as long as the listing.
