# trail-23: replicas that each have a notary of their own pass `status`, and then serve a rollback

**Found by** a model that tested the other testers' leads.

**How it showed.** Each replica had a folder of its own at the store's path. `status` passed, and a rollback was served.

**Cause.** A follower took its own notary for one that had lost the leader's tips, and filled it.

**Fix.** Replicas tell each other the place and height of their last tips. One that misses such a tip in the same place raises an alarm.

**What remains.** Such a network still begins, and the alarm comes about 10 s later. Having one replica found the notary would stop that, but strands the first start if that one has the bare mount.

**Test.** `replicas_that_do_not_share_their_notary_say_so`.

**Cost.** Two fields in a poll. A notary that is rolled back raises that alarm too, for up to 10 s.
