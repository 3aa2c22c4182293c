# policy-14: a payout's check of the funds ignored the tier's fee, so it paid part of a payroll

**Found by** a model that tested policies and tiers.

**How it showed.** With 9,950 to spend after fees, `--check` passed ten rows of 1,000, and the payout paid nine.

**Cause.** The check counted unclaimed notes at their face value.

**Fix.** It takes the fee off each that is income. A list's check uses the same sum.

**Other options.** `spendable` also leaves out notes over the balance cap, but a payroll can be paid out of those, since the cap binds only the balance that is left.

**Test.** `wallets::fees::a_payroll_that_the_fee_makes_too_large_pays_nobody`.

**Cost.** None.
