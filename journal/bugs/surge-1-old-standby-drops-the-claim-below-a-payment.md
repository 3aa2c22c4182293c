# surge-1: a standby of 71001ba drops the claim below an accepted payment

**Found by** a model that tested the fixes to gateways and the pool, in a rolling upgrade. The fix of [client-2](client-2-accepted-payment-loses-to-its-own-claim.md) caused it.

**How it showed.** A new gateway accepted 8 payments that were built on claims, and stopped. Its standby ran 71001ba, and none committed.

**Cause.** The fix made `Promised` name claims too, and dropped its `waited_ms`. 71001ba reads every entry as "a payment has overtaken the claims that have waited longer than this", and so ended the very claim that it was to keep.

**Fix.** The field is sent again: 0 for a payment, and the greatest value for a claim or a hold that is over.

**Test.** `a_gateway_of_71001ba_is_told_to_drop_claims_only_for_a_payments_sake` pins the values. Only the find's script ran the old program.

**Cost.** Up to 6 bytes for each hold.
