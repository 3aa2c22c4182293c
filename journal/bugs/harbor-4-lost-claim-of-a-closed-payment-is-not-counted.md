# harbor-4: a closed payment whose claim is lost is not in `lost_payments`

**Found by** a model that tested the fixes to a shop's books. No release had those fixes.

**How it showed.** The claim of a revocable payment was lost after its period was closed. Its payer took it back, and `lost_payments` was 0.

**Cause.** The count of books-14 took every note that came back for a payment that stood.

**Fix.** A revocable payment of a closed period that comes back unclaimed is set aside as a lost claim. So it is named, and the wallet claims it again.

**Test.** `a_closed_request_is_not_paid_once_its_claim_is_lost_and_its_payer_has_the_money_back`.
