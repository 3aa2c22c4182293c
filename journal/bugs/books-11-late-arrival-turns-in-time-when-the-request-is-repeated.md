# books-11: a late payment becomes one in time if its request is repeated before the claim

**Found by** a model that tested a merchant's work.

**How it showed.** `arrivals` called a payment late. The request was repeated before the claim, and the payment then settled it.

**Cause.** `check_request` saw only claimed payments.

**Fix.** It sees unclaimed ones too.

**Test.** `a_late_payment_keeps_its_request_from_being_renewed_before_it_is_claimed`.

**Cost.** None.
