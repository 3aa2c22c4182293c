# teller-4: `withdraw-request` says that a request has been paid, and the payer then takes the money back

**Found by** a model that tested wallets and their commands.

**How it showed.** `withdraw-request` exited with 6, "has been paid". The payer then took the money back.

**Cause.** Any unclaimed note that met the terms counted, also a revocable one.

**Fix.** If the answer hangs on such a note, the wallet claims first and answers by the result.

**Test.** `a_withdrawal_is_too_late_only_for_a_payment_that_cannot_be_taken_back`.

**Cost.** Such a withdrawal takes a transaction, which claims all that waits.
