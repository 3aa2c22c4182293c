# trail-13: a notary that is mounted again on a follower first leaves a freeze undone

**Found by** a model that tested the other testers' leads.

**How it showed.** A follower that reached the returned notary first wrote its newest order there, so the leader never listed it and put no freeze back.

**Cause.** That of [rescue-3](rescue-3-orders-that-return-to-a-refilled-notary-are-never-read.md).

**Fix.** The same. A replica also lists the orders at once after any failure, and a bare mount point is now one.

**What remains.** Only the leader reinstates. While it alone cannot reach the notary, the followers' alarm names the freeze that is not in force.

**Test.** `an_order_that_returns_to_a_notary_in_use_is_read_though_another_is_damaged`.

**Cost.** None.
