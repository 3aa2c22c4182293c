# A burst passed the limit on bad witnesses

## Found by

A model that tested the gateway and the pool.

## How it showed

One session sent 20,000 false witnesses at once, three times. Provers judged about 30,000, where the limit allowed 5,000.

## Cause

The allowance was looked at when a job came, and charged when a prover had judged it. All that came before the thousandth verdict stayed in the pool.

## Fix

A bad job that takes its client past the allowance has that client's other unchecked jobs withdrawn and refused ([junk.rs](../../crates/gateway/machine/src/jobs/junk.rs)). A job that another client has sent too passes to that one, so nobody gets a stranger's refusal.

## The first fix was not whole

A model that ran the bugs' scripts again saw 7,420 and 6,328 judged on 3ed6054d, where about 4,850 were allowed.

Provers go on judging until the withdrawal reaches their dispatcher. Those verdicts were dropped, by the pool's router or by the gateway, as their jobs were gone. In one run the sender heard of 3,769 and the provers had judged 6,677.
So every burst passed the limit by what provers judge while the gateway is late, and the cap on a debt would have forgiven most of that anyway.

Now the router passes on a bad witness that crosses a withdrawal, the gateway remembers for 5 s who sent each purged job, and a connection's own debt has no cap. A forged proof that was being verified is charged the same way.
A burst can still overshoot, but its connection then gets nothing until it has earned that back. The shared allowances keep their cap, so that a stranger's burst does not shut out others for minutes.

**We first blamed [record-8's shared allowance](record-8-stranger-exhausts-a-gateway.md), wrongly.** With one connection it equals that connection's own. 1c8e7297 lacks it and overshoots too, as a copy of the script shows that pauses the gateway for 0.3 s in each burst.

| Judged, of those allowed | The script | With the pause |
|---|---|---|
| 1c8e7297 | 87%, 89%, 110% | 90%, 149%, 128% |
| 3ed6054d | 123%, 91%, 94%, 89% | 132%, 111%, **162%** |
| With this fix, in a debug build | 84%, 86%, 92%, 89%, 93%, 89%, 62% | 97%, 85%, 82% |

The script allows 150%. Other work overloaded the machine in all these runs.

The manual also said that a connection is refused for 2 s past the shared allowance, and 5 s was seen in a flood. Each further bad job adds 5 ms, which it now says.

## Ruled out

- Charging each job on arrival, and paying it back at its check, would hold an honest back end to 1,000 unchecked jobs.
- An index of jobs by client would cost every payment. The table is searched instead, with a pause of 200 ns a job between searches.

## Test

`a_burst_of_bad_witnesses_is_withdrawn_at_the_limit_but_not_a_job_that_another_sent_too` in [strangers.rs](../../crates/gateway/machine/tests/rules/strangers.rs): 5,000 were judged before, and 1,001 now.
`a_connection_pays_for_the_verdicts_that_cross_the_withdrawal_of_its_burst` there, and `of_a_withdrawn_jobs_refusals_only_a_bad_witness_is_passed_on` in [router.rs](../../crates/pool/link/src/router.rs), each fail without the second fix.

## Cost

A connection that sends over 1,000 bad jobs must also send its good unchecked ones again. It is refused for 5 ms for each bad one beyond those, where it was for 5 s at most. A new connection has no such debt.
