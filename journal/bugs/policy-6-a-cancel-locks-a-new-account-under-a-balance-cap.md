# policy-6: under a balance cap, a cancel left a new account unable to claim

**Found by** a model that tested policies and tiers.

**How it showed.** The cancel never ended, and each later `claim` gave `over_limit`.

**Cause.** A void opened the account with the largest note, and a void that was barred ended the planning.

**Fix.** It takes the largest note that fits, and claims are planned while a void is barred. If no note fits, the cancel still waits for one.

**Test.** `budget::a_cancel_opens_the_account_with_a_note_that_fits`.

**Cost.** None.
