# yarrow-5: a scaler could not be retired

**Found by** a model that did an operator's work as a new user would.

**Cause.** `credential revoke` looks for a key, and a scaler has only a certificate. So it stayed in the list of nodes, and `status` failed for good once it had stopped.

**Fix.** It is dismissed as a dispatcher is, which has no key either. A scaler can still be made only by `tally init`.

**Test.** `a_scaler_that_is_revoked_is_missed_no_more`.
