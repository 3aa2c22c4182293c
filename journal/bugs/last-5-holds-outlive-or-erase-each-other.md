# last-5: holds on nonces outlive their jobs, and erase each other

**Found by** a model that tested the last fixes. It showed the first and the last of these, and gave the others as leads. The fix of [client-2](client-2-accepted-payment-loses-to-its-own-claim.md) brought in holds.

| How it showed | Cause | Fix |
|---|---|---|
| A gateway and its standby were killed together, and claims for a lost payment's nonce were dropped until its deadline | Only a gateway that had the job could end its hold | A hold lapses 3 s after its gateway restarts. It counts for nothing once neither this gateway nor the replicas have heard of that one for 3 s. A standby announces what it takes up as its own |
| The same, after a bulletin was lost | A gap had every hold told again, but not the word that one was over | After telling them again, a gateway says from which number they are in force |
| A claim beat an accepted payment, once a rival had come and gone | Peers kept one hold for each nonce and gateway, so the rival's replaced the payment's | They keep one for each intent |
| Two claims for one nonce both heard `accepted` | Claims yield, so none counted as a rival | A promised claim holds its nonce loosely: nothing yields to it, and a second claim hears `POOL_FULL` with `is_queued` |

A job that was sent away with its callers also left its hold behind, and one of two copies of an intent ended the other's. Both were found by reading, are mended, and have no test of their own.

**Tried and wrong guesses.**
- Letting the holds of any silent gateway lapse would free a claim at a gateway that is only cut off from it. So it takes the replicas' word too.
- At first any other claim made a claim contested. Two that came together were then both left unpromised, and an older test lost them with their gateway.

**Tests.** In [rivals.rs](../../crates/gateway/machine/tests/rules/rivals.rs), from `a_hold_ends_when_its_job_is_lost_with_two_gateways` on. Each fails with its fix taken out, except
`a_hold_outlasts_its_gateway_while_a_standby_has_the_job_and_any_cut`, which guards against a lapse that comes too soon.

**Cost.** Accepted claims are announced to every gateway, as payments are, and wait for their answers. This replaces the rule of [surge-2](surge-2-hold-outlives-its-job-and-locks-claims-out.md), so a cancelled job's old hold can last 3 s.
A standby that needs more than 3 s to take up a backlog leaves the rest without holds meanwhile.

## A standby that is stuck

A model that read this fix saw that it let a hold lapse too soon. If a gateway died just as its standby lost the pool, the standby left the jobs dormant, as they would be no better off there.
So nobody announced their holds, and after 3 s a claim at a third gateway took an accepted payment's nonce. Nor did that well gateway get the jobs.

A standby now takes up the jobs of a silent gateway whatever its own state. It holds their nonces and passes copies on, and a well gateway takes those up from it.
`a_hold_and_its_job_outlast_a_gateway_that_dies_as_its_standby_gets_stuck` fails without that. It was not tried on real processes. The cost is that a gateway which is cut off always takes its copies up, and puts them back when the cut heals.
