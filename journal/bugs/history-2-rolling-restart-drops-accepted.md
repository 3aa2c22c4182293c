# A rolling restart during a backlog dropped accepted payments

## Found by

A model that recorded clients under load.

## How it showed

With 500,000 accepted payments queued, each of two gateways was stopped with SIGTERM and started again, and `tally status --wait` passed in between. Between 40,900 and 54,700 payments were then in no block and at no gateway.

## Cause

A standby takes up a gateway's jobs at about 80,000 a second, and `tally status` passed after 2.7 s whatever was left. From its own SIGTERM the standby took up no more, and its drain counted neither dormant jobs nor jobs without a copy.

## Fix

- A gateway takes up the jobs of a run that has ended in whatever state it is. While it stops, it also takes up those of a peer that is silent or stopping. Taking a job up is what gets it copied on.
- It reports `holds_last_copies` while such a job is still dormant, or a job whose phone may have left has no confirmed copy. It does not exit until that is false, and `tally status` fails meanwhile. A network's only gateway finishes its accepted jobs first.
- A stopping gateway trusts only peers that it has heard since it began to stop, as one may have died just before.

## Tried and wrong guesses

- Failing `/ready` would take the only serving gateway out of a load balancer. So an orchestrator is protected by the stop that waits, and the Helm chart gives it 90 s.
- Counting every unconfirmed copy would make `tally status` fail through any surge, when some are always on their way. Nobody has heard `accepted` of those, so they have a queue of their own and do not count.
- The first version noted the stop among its peers only at the next tick. An idle standby whose peer had just been killed saw nothing to wait for, and left at once. The tests in virtual time let a tick pass first; the one on real processes showed it.
- Two gateways that stop together would each wait for the other's dormant jobs for ever. Hence each takes them up.

## Test

`a_standby_that_is_stopped_while_it_takes_jobs_up_passes_them_on_first` and `a_gateway_with_nobody_to_pass_its_jobs_to_finishes_them_before_it_stops` in stops.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)). Both failed on the earlier code, with the new figure always false.
`a_stopping_gateway_stays_until_another_has_its_accepted_payments` in [gateway_rules.rs](../../crates/cli/tests/end_to_end/gateway_rules.rs) has real processes, and [backlog.rs](../../lab/sim/src/backlog.rs) rolls the gateways in simulation.

## Cost

A stop can take longer than 10 s: as long as the copies need, or with no other gateway as long as the accepted jobs do. A supervisor's kill ends that. Bulletins have a new field, which the last release ignores. That release's own gateways still leave early, so an upgrade during a backlog should wait half a minute between gateways.
