# books-18: a pair denies, and cannot cancel, a payment that its former leader then makes

**Found by** a model that tested a merchant's work.

**How it showed.** The leader lost the ledger with an order saved, and stepped down. A look-up and a cancel gave 404, and it paid when its link returned.

**Cause.** The order was in one file, and every call went to the other, which refused to void a key that it did not know.

**Fix.** A pair voids any key that it is asked to cancel. The leader asks its partner's file before it denies a key, and answers `unknown` if that cannot say.

**Wrong guesses, and what is left.** Having the follower answer for its own orders binds no dead partner. Only the ledger does.

**Test.** `the_survivor_never_denies_an_order_of_its_killed_leader_and_can_cancel_it`.

**Cost.** While a server is away, no key is denied. A cancel of a mistyped key takes a transaction.
