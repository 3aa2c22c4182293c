# A pair's tests took a new leader for settled

**Found by** a model that repeated the end-to-end tests on a busy machine. `both_servers_know_of_a_lost_sale_that_only_one_had_read_and_closed` waited in vain for a follower in 7 of 61 runs.

**How it showed.** The server that returned was the leader, and the other followed it. Both were healthy.

**Cause.** The fault was the test's. A server says `alone` as soon as its partner has failed to answer, but is fit to lead only once it has caught up with the ledger. Until then it rightly hands the lead to a partner that has. The first server had a loss of blocks to work through, which the second had done already.

**Fix.** The tests wait until a server's heartbeat says that it is fit, before they start its partner or note which of the two leads. Every assertion is as it was.
