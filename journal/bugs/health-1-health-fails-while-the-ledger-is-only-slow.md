# health-1: `/health` failed while the ledger was only slow

**Found by** CI on a busy machine, where the first `/health` of a new server answered 503 once in `a_shop_learns_of_a_freeze_or_a_missing_permit_with_nothing_to_claim`.

**Cause.** The check read the account with the limit of 2 s that lets a request be made with no network. That is the time of a busy gateway's answer alone, with nothing for connecting or for the link. On the slowest link that must work, with a round trip of 3 s, the check could never pass. So the fault was the product's, and the test is unchanged.

**Fix.** The check allows for two such round trips besides, 8 s in all. A request still waits 2 s, and so does the choice of a pair's leader, since a needless change of places costs little.

**Test.** `a_till_is_healthy_on_the_slowest_link`.

**Cost.** With the network gone, `/health` takes 8 s to answer 503, and not 2 s.
