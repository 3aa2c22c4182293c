# caveat-30: after a leap, a hold was captured past the expiry that the payer's wallet listed

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** After an outage of 25 s in which every machine restarted, a capture committed over 10 s after the listed expiry.

**Cause.** A hold runs on measured time, which leaves such an outage out. Its dates were counted from its own block.

**Fix.** The file keeps the date and the clock of the first block that it sees after each leap. Moments after that block are dated from it.

**Other options.** Counting from the newest header would move every listed date a little at each call.

**Test.** `wallets::hold_ends::an_outage_that_nobody_measured_puts_off_the_listed_expiry`.

**Cost.** One write after each leap. A moment that passed between the leap and the wallet's next visit keeps its early date, and so does a payment's `reclaim_time_ms`, where an early date is the safe one for the payee.
