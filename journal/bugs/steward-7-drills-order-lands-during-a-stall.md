# steward-7: an order from a drill's folder takes effect if the replicas stall as it starts

**Found by** a model that tested the operator's tools. It is a gap in the guard of [chain-6](chain-6-status-from-a-drills-folder-stops-production.md).

**How it showed.** Production's replicas were paused for 5 s while `credential revoke` ran with a drill's folder. The command failed as it should, but the key was revoked.

**Cause.** The check before an order passes while no replica shows its chain. Only the check after it saw the other chain.

**Fix.** If the first check could not tell, it is made again before each try that has something to order.

**Tried and wrong guesses.** An order cannot wait for a verdict: a resume orders while no replica serves. So a second stall, just between reading the chain and that check, would still pass.

**Test.** `a_drills_folder_orders_nothing_although_the_replicas_stall_as_it_starts` fails without the fix.

**Cost.** One more question to the replicas for each such try.
