# trail-23: replicas that each have a notary of their own pass `status`, and then serve a rollback

**Found by** a model that tested the other testers' leads.

**How it showed.** Each replica had a folder of its own at the store's path. `status` passed, and a rollback was served.

**Cause.** Each replica founded a notary of its own, and a follower took that for one that had lost the leader's tips.

**Fix.** Before a first start each replica leaves a mark at its notary, and none founds it or begins until it has found every other's. The operator checks that before it spends its leave, so it can mount the store and try again. In an upgrade or a resume, only one replica founds the notary. Later, a replica that misses a tip which a peer has written raises an alarm.

**Failed attempt.** The first fix had only the alarm, which came 10 s after `status` had passed. We had rejected a single founder, since that strands the start if it has the bare mount. Marks found nothing, so they strand nobody.

**Test.** `no_network_begins_until_its_replicas_share_their_notary`, and `replicas_that_do_not_share_their_notary_say_so`.

**Cost.** Every replica must reach the notary at the first start.
