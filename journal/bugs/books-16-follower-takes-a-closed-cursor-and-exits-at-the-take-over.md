# books-16: a follower adopts a webhook cursor from inside its closed period, exits at the take-over, and cannot start again

**Found by** a model that tested a merchant's work.

**How it showed.** A follower took a cursor from inside its closed period, and exited when it came to lead.

**Cause.** `PeriodClosed` ended the webhook, and so the process.

**Fix.** The webhook says so and goes on from the end of the period.

**Test.** `a_closing_waits_only_for_payments_that_a_webhook_lacks_and_writes_no_row_twice`.

**Cost.** None.
