# charge-7: just after its update from 0.4.0, a wallet denied mandates and money that it had

**Found by** a model that tested holds and mandates.

**How it showed.** `collect` gave `not_found` for most of 600 mandates, and a payment failed as an overdraft.

**Cause.** 0.4.0 read past holds and their change. The migration left them to the cross-check, for which nothing waited.

**Fix.** The migration notes how far the mailbox was read. Until a gateway has listed that part again, each sync, claim and order waits for it. An order that 0.4.0 left unfinished does not.

**Test.** `wallets::migrated::the_first_payment_after_an_update_finds_the_change_that_was_passed_over`.

**Cost.** The first command after that update takes as long as the listing.
