# policy-4: a payment within `spendable` was refused while a larger note waited

**Found by** a model that tested policies and tiers.

**How it showed.** Under a cap of 1,000, with notes of 100 and 5,000 waiting, a payment of 50 gave `over_limit`.

**Cause.** The planner chose notes without regard to the balance cap, and could only take some out again after the kernel had refused them.

**Fix.** `Budget` says whether one more note fits. A payment takes the largest notes that do, or else only the account's own money. If neither is enough, the kernel gives the refusal as before.

**Other options.** Choosing as `spendable` counts would refuse a large payment out of a note over the cap, which the kernel takes. The choice is greedy, so it can miss a mix of notes over the cap that would just fit.

**Test.** `budget::a_payment_passes_over_a_note_that_is_too_large_unless_it_spends_that`.

**Cost.** One look at the tier for each plan.
