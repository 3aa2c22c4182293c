# trail-27: a webhook that was turned off blocks every later closing

**Found by** a model that tested the other testers' leads.

**How it showed.** A server with no webhook refused every closing for the sake of one.

**Cause.** The cursor's file was taken for a webhook.

**Fix.** The message names the file to delete. At first a server went by its own options instead, which [let a later webhook skip payments](closing-1-closing-passes-a-stopped-webhook-or-repeats-rows.md).

**Test.** `a_closing_waits_only_for_payments_that_a_webhook_lacks_and_writes_no_row_twice`.

**Cost.** None.
