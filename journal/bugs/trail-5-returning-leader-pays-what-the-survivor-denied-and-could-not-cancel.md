# trail-5: a killed leader returns and pays what the survivor denied and could not cancel

**Found by** a model that tested the other testers' leads.

**How it showed.** The survivor gave 404 to a look-up and a cancel, and the killed leader paid when it returned.

**Cause.** As for [books-18](books-18-pair-cannot-cancel-a-payment-of-its-former-leader.md).

**Fix.** The same: the cancel voids the key on the ledger, and the look-up says `unknown`.

**Test.** `the_survivor_never_denies_an_order_of_its_killed_leader_and_can_cancel_it`.

**Cost.** As there.
