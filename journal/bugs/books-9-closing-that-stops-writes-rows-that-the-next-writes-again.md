# books-9: a closing fails on a webhook that lacks nothing, and two periods' statements then hold the same rows

**Found by** a model that tested a merchant's work.

**How it showed.** A closing blamed a webhook that had every payment. It had written all of May and closed a part, so June repeated the rest.

**Cause.** The webhook's cursor was held against the last consumed note, which may be the account's own money. And the statement was published before the check.

**Fix.** One function says whether a consumed note is a payment, for `incoming` and for closings. One write closes all of a period or none, and the statement gets its name afterwards. See [where a period ends](../shop-period-ends.md).

**Test.** `a_closing_waits_only_for_payments_that_a_webhook_lacks_and_writes_no_row_twice`.

**Cost.** The command reads the period's statement twice.
