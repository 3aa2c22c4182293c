# thyme-4: a webhook's backlog never drained

**Found by** a model that tried other systems' public bug reports.

**How it showed.** A receiver that took 0.3 s for each payment was down while 80 came. Each post of about 55 then ran into the limit of 15 s and was rolled back, for ever.

**Cause.** A post was cut once and repeated as it was.

**Fix.** A post is halved after a time-out, a 408, a 413 or a 504. The limit grows by one after each full post that is taken in half the time. `Retry-After` in seconds is heeded up to 10 minutes, and a 410 waits for as long.

| Considered | Why not |
|---|---|
| Halving after every failure | A receiver that is merely down would get the same payments under many ids |
| Doubling after a success | A receiver with a limit on size would refuse every other post |
| Stopping at a 410, as the specification suggests | One wrong answer would end a shop's bookings until somebody restarts the server |
| Failing `/health` while posts fail | A load balancer would then stop the shop's sales for a fault in its books. `wallet_webhook_failures` is the alarm |

**Test.** `a_backlog_drains_in_posts_that_its_receiver_can_take_and_when_it_asks_for_them`.
