# caveat-21: a first charge that a cancel spoiled waited out its give-up time, and then said `overdraft`

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** A new biller's charge lost a race with the payer's cancel, and answered after 40 s that the account had never had money.

**Cause.** A wallet ends a sent attempt by taking its nonce, which an unopened account cannot. So it waited for the deadline.

**Fix.** Every attempt with a capture consumes its hold, so all are dead once the hold is proved spent. Nothing new need be remembered. The key cannot be voided, so the order is withdrawn, and its caller refuses it with the hold's state, such as `hold_cancelled`.

**Test.** `holds::ends::a_first_charge_that_a_cancel_spoils_ends_at_once`.

A charge that had also been cancelled must not be withdrawn, or its caller would give it again for the next period while the cancel said that it had worked. A model that tested these fixes read that in the code.
It now ends as any cancel on an unopened account does: `holds::ends::a_first_charge_that_is_cancelled_as_its_period_ends_is_not_given_again`.

**A first payment** out of a note that its sender takes back waited in the same way. Its attempts need not share a note, but each line of them begins with some note that the wallet held. So all are dead once the account is still unopened and every note is proved spent.
That leaves out the issuer, who needs no note, and attempts from before a restart, which may rest on a receipt's note that was never saved. The test is `verdicts::a_first_payment_out_of_a_note_that_its_payer_has_taken_back_ends_at_once`.

**Cost.** None.
