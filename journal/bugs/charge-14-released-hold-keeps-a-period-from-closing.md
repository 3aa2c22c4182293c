# charge-14: a released hold keeps a period from closing, and the webhook is blamed

**Found by** a model that tested holds and mandates.

**How it showed.** After a released hold, each closing blamed the webhook.

**Cause.** As for [books-9](books-9-closing-that-stops-writes-rows-that-the-next-writes-again.md): a release consumes a note that is never posted.

**Fix.** The webhook need only have the last payment that `incoming` lists.

**Test.** `a_closing_waits_only_for_payments_that_a_webhook_lacks_and_writes_no_row_twice`. It has a reclaim in the place of the release.

**Cost.** None.
