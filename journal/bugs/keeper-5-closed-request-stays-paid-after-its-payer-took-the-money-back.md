# keeper-5: a closed request stays paid after its payer took the money back

**Found by** a model that tested wallets and shops. The fix of books-14 caused it, and no release had it.

**How it showed.** The claim of a revocable payment was lost after its period was closed, and the payer took the money back. The request read `closed`, and its real payment was called a duplicate.

**Cause.** A closed request stayed if its note was still in the chain, claimed or not.

**Fix.** It stays only if that note is final or claimed. [keeper-4](keeper-4-returning-partner-closes-a-request-whose-payment-was-lost.md) uses the same check.

**Test.** `a_closed_request_is_not_paid_once_its_claim_is_lost_and_its_payer_has_the_money_back`.

**Cost.** None.
