# surge-5: a stopping gateway stays long after its jobs' deadlines

**Found by** a model that tested the fixes to gateways and the pool. The fix of [history-2](history-2-rolling-restart-drops-accepted.md) caused it.

**How it showed.** Every node got SIGTERM during a backlog. A gateway still ran 65 s after the last deadline, and would have stayed for an hour.

**Cause.** It stays while an accepted job lacks a copy. Only a block ends a job at its deadline, and no more came.

**Fix.** A job is owed no copy once its deadline has passed by the gateway's own reckoning, since the chain clock runs through an outage. The job is not ended, and nobody is told `never`.

**Test.** `a_gateway_does_not_stay_for_jobs_whose_deadlines_pass_while_no_block_comes` fails without it.

**Cost.** One comparison of times for each copy.
