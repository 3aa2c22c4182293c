# steward-7: an order from a drill's folder takes effect if the replicas stall as it starts

**Found by** a model that tested the operator's tools. It is a gap in the guard of [chain-6](chain-6-status-from-a-drills-folder-stops-production.md).

**How it showed.** Production's replicas were paused for 5 s while `credential revoke` ran with a drill's folder. The command failed as it should, but the key was revoked.

**Cause.** The check before an order passes while no replica shows its chain. Only the check after it saw the other chain.

**Fix.** If the first check could not tell, it is made again before each try that has something to order. That try orders nothing unless a replica has shown its chain. Only the order that records a loss does not wait, since no replica serves before it.

**Tried and wrong guesses.** The first fix did not wait, because of that one order, so a second stall between reading the chain and the check still passed.
Waiting for the whole verdict was ruled out: it reads an old block, and an outage of the store would then hold up a freeze.

**Tests.** `a_drills_folder_orders_nothing_although_the_replicas_stall_as_it_starts` fails without the first fix, and `nothing_is_ordered_until_the_replicas_have_shown_their_chain` without the second.

**Cost.** One more question to the replicas for each such try.
