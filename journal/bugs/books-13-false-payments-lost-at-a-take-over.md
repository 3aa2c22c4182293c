# books-13: at a take-over the pair posts `payments.lost`, and refuses a good cursor, though no block was lost

**Found by** a model that tested a merchant's work.

**How it showed.** The follower's gateway was cut off just before a take-over. It refused the leader's cursor, and posted `payments.lost`.

**Cause.** A cursor was refused after an ordinary sync, which may read a tip that is 1.5 s old.

**Fix.** A refusal now rests on an account proof from after the call began.

**Test.** `no_cursor_is_refused_on_the_word_of_gateways_that_may_lack_its_block`.

**Cost.** About 100 ms more before an unknown cursor is refused.
