# trail-27: a webhook that was turned off blocks every later closing

**Found by** a model that tested the other testers' leads.

**How it showed.** A server with no webhook refused every closing for the sake of one.

**Cause.** The cursor's file was taken for a webhook.

**Fix.** A server goes by its own options. With no server, the message names the file to delete.

**Test.** `a_closing_waits_only_for_payments_that_a_webhook_lacks_and_writes_no_row_twice`.

**Cost.** None.
