# books-7: the statement of a closed period comes back empty, with no error

**Found by** a model that tested a merchant's work.

**How it showed.** The statement of a month that had been closed was empty, with exit 0.

**Cause.** The file kept the date of the last closed transaction, and not the period's end.

**Fix.** A new setting holds the end. One guard refuses dates up to it, for the statement, `history` and `close-period`.

**Wrong guesses, and what is left.** A file that 0.5.0 closed has only the old date until its next closing.

**Test.** `a_refund_repeats_after_its_sale_is_closed_and_the_period_is_refused`.

**Cost.** None.
