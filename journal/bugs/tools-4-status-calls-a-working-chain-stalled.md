# tools-4: `tally status` calls a working chain stalled

**Found by** a model that tested the operator's tools, on 71001ba.

**How it showed.** Two replicas were added to three and not started, and one of the first was killed. Between two commits, the status said "the chain has stalled, with 2 of 5 replicas ready".

**Cause.** The verdict took a majority of the replicas in the operator's list. An added one votes only once it has caught up.

**Fix.** It counts the voters that the leader reports, for a stall and for "no spare replica" alike. With no leader, it counts the list.

**Test.** `added_replicas_that_do_not_vote_yet_are_not_missed` fails without it.

**Cost.** None.
