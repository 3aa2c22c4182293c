# pocket-5: after a small step of the date, `balance` voided an accepted payment

**Found by** a model that tested phone wallets and their links.

**How it showed.** The date was set back by 3 s while a payment was queued. It failed with `gave_up` after 21 s of its 120.

**Cause.** A wallet that could not tell how long it had been closed ended every order. A step ahead did the same, since it counts as time that has passed.

**Fix.** An order whose deadline is saved on the chain clock is left to that. A step back does not touch it, and a step ahead moves its give-up time along. If the step was real time after all, as in a paused machine, the deadline still ends the order.

**Test.** `wallets::ways_in::a_correction_of_the_date_ends_no_payment_that_has_a_deadline`.

**Cost.** None.
