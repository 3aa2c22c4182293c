# policy-14: a payout's check of the funds ignored the tier's fee, so it paid part of a payroll

**Found by** a model that tested policies and tiers.

**How it showed.** With 9,950 to spend after fees, `--check` passed ten rows of 1,000, and the payout paid nine.

**Cause.** The check counted unclaimed notes at their face value.

**Fix.** It takes the fee off each that is income. A list's check uses the same sum.

**Other options.** `spendable` also leaves out notes over the balance cap, but a payroll can be paid out of those, since the cap binds only the balance that is left.

**Test.** `wallets::fees::a_payroll_that_the_fee_makes_too_large_pays_nobody`.

**Notes over the cap** were still counted, so a payroll of 5,060 passed with a note of 10,000 under a cap of 1,000. The check now takes the notes as a payment does, largest first, and counts those that fit under the cap plus the payroll.
Trying every subset is a knapsack problem, and would pass payrolls for which the planner finds no notes. The test is `a_payroll_counts_a_note_only_if_the_rest_of_it_fits_under_the_balance_cap`.

**Cost.** Under a balance cap, the check reads the open notes once more. It can refuse a payroll that only a luckier choice of notes would pay.
