# sentry-4: A lost store cannot be replaced while replica-0 is down (open)

**Found by** a model that tested the fixes to the notary, to "accepted" and to the operator's folders. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank 3.** 0.5.0 has no `adopt-store` (rescue-11). Seen twice, on a debug build of the history branch.

**Promise.** Issue 53, point 5. backups.md: run `adopt-store` "while the replicas serve".

**Steps.** Lose replica-0 and the store together, as with a zone. Make an empty store, and run `adopt-store` as the alarm says. It fails with "replica-0 does not answer", and the two that serve stay with no notary. With replica-2 down it fails too, but the notary takes tips again. The error does name a way out, which is to start every replica.

**Cause.** `Operator::adopt_store` goes through the members in order, and returns at the first failure.

**Suggested fix.** Let the first replica that serves found the notary. Go on past failures, and name them at the end.
