# moss-5: while a note over the cap waited, `pay` refused money that was `spendable`

**Found by** a model that tested the clients and ruled accounts.

**How it showed.** Under a cap of 1,000, an account had 100, an expired hold of 300 and a waiting note of 3,000. `pay 400` gave `over_limit` at every repeat. With a new payment of 300 in place of the hold, it did so once.

**Cause.** The planner read the mailbox only if the notes that it knew did not add up, and it counted the 3,000. Only that read finds a new note, or shows that a hold has expired. policy-4's fix had left this.

**Fix.** The planner looks for funds whenever the notes that fit do not add up. Only after that do the others go to the kernel, which still has the last word, since an order can bring a higher cap itself.

**The same mistake elsewhere.** The tests found two more false refusals, and both are fixed:

- More small notes than one transaction holds were not gathered while a note over the cap waited.
- If the paths at hand covered only some of a payment's notes, those were claimed first, though they might fit only beside the payment. The wallet now asks for the paths of all in that case.

**Tests.** In the wallet machine's `budget`. Both failed before the fix, and the second still failed until the paths were mended:

- `at_random_what_is_spendable_is_paid_and_no_payment_waits_for_a_note_over_the_cap`
- `a_payment_gathers_more_notes_than_one_transaction_holds_past_one_over_the_cap`

**Cost.** Such a refusal takes one more read of the mailbox, and waits for the orders under way, as an overdraft does.
