# books-15: a pair never posts `payments.lost` if the server that posted the payment returns as the follower

**Found by** a model that tested a merchant's work.

**How it showed.** The server that had posted a lost payment came back as the follower, and nobody posted `payments.lost`. The leader's `lost_payments` and history left it out too.

**Cause.** A follower overwrote its own place with the leader's, and only a file that had read the lost blocks knew of their payments.

**Fix.** Before it follows a new leader, a server checks that the ledger has its own last post. If not, it has the leader save that loss and post it. Each server also sends the other its lost payments, whenever their number changes or the partner starts anew. The receiver takes them only on the same chain, and none that it has itself.

**Wrong guesses.** The first fix mended only the webhook. Comparing the two counts would have missed two different sets of one size. And a server that had closed the period would have counted a payment twice, once as its own unnamed loss and once by its partner's name for it.

**Test.** `a_lost_payment_that_only_the_follower_had_posted_is_taken_back`, and the random test of two files.

**Cost.** Each server counts its lost payments once a second.
