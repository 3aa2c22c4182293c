# charge-6: `claim` said that it claimed 0 of an expired hold

**Found by** a model that tested holds and mandates.

**How it showed.** It exited with an amount of 0, and the claim committed afterwards.

**Cause.** The caller waited only for notes that name the account as their recipient, and an expired hold still names the merchant.

**Fix.** A hold that is due counts as incoming. A hold that an order captures, releases or cancels meanwhile is counted by no claim.

**Test.** `wallets::hold_ends::a_claim_waits_for_an_expired_hold_and_counts_it`.

**Cost.** None.
