# books-15: a pair never posts `payments.lost` if the server that posted the payment returns as the follower

**Found by** a model that tested a merchant's work.

**How it showed.** The server that had posted a lost payment came back as the follower, and nobody posted `payments.lost`.

**Cause.** A follower overwrote its own place with the leader's.

**Fix.** Before it follows a new leader, a server checks that the ledger has its own last post. If not, it has the leader save that loss and post it, unless it has already.

**Wrong guesses, and what is left.** `lost_payments` and the history are still those of the leader's file, which may never have seen the payment.

**Test.** `a_lost_payment_that_only_the_follower_had_posted_is_taken_back`.

**Cost.** None.
