# assay-3: The upgrade's first step stops old wallets' claims

**Found by** a model that tested the fixes to the kernel, and the upgrade. The fix of [porter-1](porter-1-any-account-makes-money-from-nothing.md) brought it.

**How it showed.** A shop owed 3,000 in fees under a `--sweep-at` of 5,000, which the operator then lowered. Once the prover was upgraded, the shop's wallet of 0.5.0 could not claim.

**Cause.** A rulebook of 0.5.0 keeps no earlier base tier, so the new kernel doubted a true debt. Only `tally upgrade --finish` put that tier back, and that is the last step.

**Fix.** Every `tally upgrade` mends the rulebook, and the upgrade begins with one. A prover sees only the rulebook, so it cannot find the bound by itself.

**Test.** `the_upgrades_first_step_vouches_for_the_fees_of_an_earlier_base_tier`.
