# steward-9: a stale copy's refusal advises revoking the live prover key

**Found by** a model, as a lead. The fix of [steward-2](steward-2-a-stale-copy-hands-out-old-keys.md) caused it.

**How it showed.** One copy of the operator's folder replaced prover-0's key. `renew` from another refused, and said "use that copy, or revoke the key with --issued-elsewhere". On real processes, payments stopped once that was done.

**Cause.** The message was written for `revoke`, whose operator wants that key ended. `renew` and `replace` later came to share its check.

**Fix.** It says to use the other copy, that a revocation stops every prover with the key, and to start another prover first. Where only the prover's own status shows the key, it adds that a thief could name another's.

**Ruled out.** Leaving the revocation out of the message: if the other copy is lost, it is the only way on.

**Test.** `a_copy_that_missed_a_provers_new_key_advises_no_revocation_that_stops_the_pool` fails without it. On real processes, payments go on if the new advice is followed.

**Cost.** None.
