# moss-4: a payment waited for a claim that was never planned, and held up those behind it

**Found by** a model that tested the clients and ruled accounts.

**How it showed.** Under a cap of 1,000, an account had 400 and a waiting note of 2,000 that its payer could take back. `pay 500` had no answer until its give-up time, and a payment of 5 waited behind it. A role at its daily count waited in the same way for any such note.

**Cause.** A note that can be taken back is claimed by itself before it is spent. The planner made it due and waited, whether or not that claim could be made.

**Fix.** An order waits only for notes that fit under the cap, and only while claims are allowed. Otherwise it is refused and keeps its key, once the account, the rulebook and the mailbox have been read since it was given. A refusal of claims that is older than the order is put to the kernel again first.

**Other options.** Letting the note ride in the payment would pay 500 out of a note of 1,000, which the kernel takes. But the note's payer could then spoil a payment that a gateway has accepted, and all that is built on it. It was not built, so that payment is `over_limit`. It is beyond `spendable`.

**Tests.** In the wallet machine's `budget`, both of which failed before the fix:

- `at_random_what_is_spendable_is_paid_and_no_payment_waits_for_a_note_over_the_cap`
- `a_payment_is_refused_while_the_claim_that_it_needs_is_forbidden_and_no_longer`

**Wrong guess.** The second test first passed without the fix. The day ended while the order waited, the claim took the new day's one transaction, and the order then got the expected refusal, a minute late.

**Cost.** If a signer declines the claim that an order needs, the order is now refused as declined. It used to wait, and ask again each minute.
