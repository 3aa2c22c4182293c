# surge-2: a restarted gateway's holds outlive their jobs

**Found by** a model that tested the fixes to gateways and the pool. The fix of [client-2](client-2-accepted-payment-loses-to-its-own-claim.md) caused it.

**How it showed.** A gateway restarted, its standby took up a chain of two, and the owner cancelled the first. The account's next claim was dropped at once, for up to an hour.

**Cause.** Only the gateway that had announced a hold could end it, and its new run knew nothing of the job.

**Fix.** A hold of a gateway that has restarted or is silent ends when any gateway ends that same intent.

**Tried and wrong guesses.** The report suggested letting any gateway end any note of the intent. But two well gateways may hold copies with different patience, and the first to give up would then free a claim to beat the other's accepted payment.

**Later.** If the standby was killed too, no gateway ended the hold. [The fix of last-5](last-5-holds-outlive-or-erase-each-other.md) replaced this one.

**Test.** `a_hold_ends_with_its_job_at_the_gateway_that_took_it_up`.

**Cost.** One look-up at each peer for a job that ends with no commit.
