# harbor-8: on a pair, a key reads `failed` while its cancel waits, and the payment then commits

**Found by** a model that tested the fixes to a shop's books.

**How it showed.** A leader sent a list and was killed. While the survivor's cancel waited for the pool, its look-up and a repeat of the list said that the payment would never commit. It then did.

**Cause.** The fix of books-18 saves such a cancel among the voided keys, and every reader took that row for a void on the ledger.

**Fix.** One function turns a failed key into an answer, and gives `unknown` until the ledger has the void. Hiding the row from all readers was weighed: an order under that key could then have been placed past its own cancel.

**Test.** `a_key_is_not_called_failed_while_its_cancel_waits_for_the_pool`.
