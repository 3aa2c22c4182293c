# claims-1: sales wait behind thousands of withdrawals

**Found by** a model that tested the fixes to a shop's books, as webhooks that took 4 s. A test with a slow pool showed that the claim came after the last of 3,000 withdrawals. No release had those fixes.

**Cause.** A transaction for voids is planned before a claim, and took no notes. That suited a few cancels, but a withdrawal is a void too, and 12 fit in one. Meanwhile no webhook was posted, and a revocable sale could be taken back.

**Fix.** While one such transaction is under way, the next take the safe notes along. A lone cancel stays small. Claims and voids could have taken turns instead, but the pool serves claims last, so each would have held up the voids behind it.

**What is left.** A note still waits for the transactions that are built already, at most 64. One that its payer can take back within 15 s waits for all, since losing that race would undo the voids.

**Test.** `a_sale_is_claimed_while_a_long_run_of_withdrawals_goes_on`.

**Cost.** None.
