# revoked-1: a revoked gateway ignores SIGTERM for two minutes

**Found by** a model that tested the fixes, which saw one gateway stay for 116 s. It was then staged on real processes. The fix of [history-2](history-2-rolling-restart-drops-accepted.md) caused it.

**How it showed.** A gateway with accepted payments was revoked, and got SIGTERM. It said "not stopping yet" and stayed. Its status said "cut off from the ledger", with no alarm.

**Cause.** A gateway stays until another holds its accepted payments, or their deadlines pass. No peer takes a revoked gateway's copies.

**Fix.** A gateway whose certificate the charter retires stops at once, and raises the alarm "its key is revoked".

**Wrong guess.** The gateway's own check of the revoked keys looked like the place. It did not apply: the replicas refuse the gateway before they send the block that revokes it. Their handshakes still bring the charter.
If `credential revoke` could not publish that charter, the gateway stays until `credential publish` or the deadlines.

**Test.** `a_revoked_gateway_does_not_stay_for_payments_that_nobody_will_take_from_it` fails without it.

**Cost.** None on a payment's path.
