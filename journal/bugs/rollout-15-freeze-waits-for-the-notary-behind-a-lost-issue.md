# rollout-15: while the notary is down, a folder that remembers a lost issue can freeze and revoke nothing

**Found by** a model that tested upgrades and credentials.

**How it showed.** With the notary down, a folder that remembered a lost issue could freeze and revoke nothing.

**Cause.** Every command first ordered the lost amendments, and that one needed the notary.

**Fix.** Controls and revocations go ahead. Their stamps are later, so no lost order overrules them. The command gives the lost ones 4 s, and leaves the rest to the next.

**Test.** `a_lost_order_that_waits_for_the_notary_holds_up_no_freeze_revocation_or_resume`.

**Cost.** Up to 8 s more for such a command, while an order is lost and the notary is down.
