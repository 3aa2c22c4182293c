# tide-2: a standby dropped a dead gateway's accepted job when another gateway came back

**Found by** a model that tested gateways and the pool.

**How it showed.** Two gateways had accepted one payment, with different patience, and had one standby. One was paused while the other was killed. About 10 of 24 such payments expired beside an idle pool. 71001ba has it too.

**Cause.** The standby took the job up for the paused gateway, and put it back when that returned. It had not noted that the job also stood for the dead one's copy.

**Fix.** A job that a second copy joins is kept, like one that a call has joined (standby.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests))).

**Test.** `a_standby_keeps_a_job_for_a_dead_gateway_when_another_that_had_it_is_back` fails without it.

**Cost.** Such a job may be proved twice.
