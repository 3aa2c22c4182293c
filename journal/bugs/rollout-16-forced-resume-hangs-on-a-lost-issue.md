# rollout-16: `backup resume --force` never finishes if the lost blocks issued a key

**Found by** a model that tested upgrades and credentials.

**How it showed.** A forced resume hung if its folder remembered a lost issue.

**Cause.** The leader refused that amendment while the notary was down, even in a resume.

**Fix.** A replica that is recording a loss takes it.

**Test.** `a_lost_order_that_waits_for_the_notary_holds_up_no_freeze_revocation_or_resume`.

**Cost.** None.
