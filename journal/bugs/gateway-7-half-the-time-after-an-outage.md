# After an outage, accepted payments were dropped with half of their time left

## Found by

A model that tested the gateway and the pool.

## How it showed

The replicas were paused for 20 s with one payment under way. Of 100 payments sent afterwards, each with 30 s to its deadline and a quote of at most 20 s, 28 were dropped after 15 s beside an idle pool.

## Cause

The one payment that spanned the outage set the time kept back for a commit to over 20 s, and each later job got the floor: half of its time, fixed when it started. The pool's `OutOfTime` then ended the job, because one ending, `LookUp`, meant both "decided" and "gave up".

## Fix

- A proof that waited through an outage is no sample, and the figure is [bounded and forgotten](gateway-1-late-jobs-abort-the-gateway.md).
- `LookUp` is split into `Decided` and `Setback`. `Jobs::end` rests a promised job for half a second after any setback, and starts it again in its old place. The setbacks are `OutOfTime`, a fifth `StaleAccount` and a replica's unsound answer.
- A promised job is an orphan only if its account is known and its parent is in neither the table nor a block. One that a standby had taken up, and whose read of its account was refused, used to end after 3 s.

## Tried and wrong guesses

- A plain retry would undo the margin: each try gets half of what is left, so in an overload every job would end up being proved at the last moment. So a second try gets no floor, and stays out of the pool while the whole margin leaves no time for a proof.
- Retries keep the oldest place, so they would have fed [the livelock of chains](gateway-11-chain-livelocks-the-pool.md). That was mended with them.

## Test

`an_outage_takes_no_time_from_the_jobs_after_it` in [setbacks.rs](../../crates/gateway/machine/tests/rules/setbacks.rs) failed before the fix. `a_job_that_has_no_time_for_a_proof_ends_with_its_patience_and_leaves_the_pool_alone` guards the retries.

## Cost

A promised job that the pool drops stays in the gateway's table until its own time ends, usually under a second more.
