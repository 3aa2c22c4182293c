# A burst passed the limit on bad witnesses

## Found by

A model that tested the gateway and the pool.

## How it showed

One session sent 20,000 false witnesses at once, three times. Provers judged about 30,000, where the limit allowed 5,000.

## Cause

The allowance was looked at when a job came, and charged when a prover had judged it. All that came before the thousandth verdict stayed in the pool.

## Fix

A bad job that takes its client past the allowance has that client's other unchecked jobs withdrawn and refused ([junk.rs](../../crates/gateway/machine/src/jobs/junk.rs)). A job that another client has sent too passes to that one, so nobody gets a stranger's refusal.

## Ruled out

- Charging each job on arrival, and paying it back at its check, would hold an honest back end to 1,000 unchecked jobs.
- An index of jobs by client would cost every payment. The table is searched instead, with a pause of 200 ns a job between searches.

## Test

`a_burst_of_bad_witnesses_is_withdrawn_at_the_limit_but_not_a_job_that_another_sent_too` in [strangers.rs](../../crates/gateway/machine/tests/rules/strangers.rs): 5,000 were judged before, and 1,001 now.

## Cost

A connection that sends over 1,000 bad jobs must also send its good unchecked ones again.
