# porter-7: jobs that had ended filled a standby

## Found by

A model that tested gateways, the pool and the kernel.

## How it showed

About 800 padded payments that named an era to come were promised, and then rejected by the ledger. The standby kept 2 GiB of them, and nobody heard `accepted`.

## Cause

A copy went only when its nonce or its time had passed. The kernel does not check the era of an approval.

## Fix

A gateway tells its standby of each copy whose job has ended for good, by the copy's number. A standby also drops the descendants of a job that has lost to a rival. A job that names an era beyond the tip's is not promised.

## Tried and wrong guesses

Dropping a copy when its hold is over would lose a revoked gateway's payments. Refusing the unknown era outright could refuse a sound approval at a gateway that lags. The word alone left copies behind in 3 of 24 simulated storms, which led to the standby's own pruning.

## Test

`a_standby_drops_the_copies_of_jobs_that_have_ended_with_their_nonces_open` in evidence.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)). `a_job_that_names_an_era_to_come_is_not_promised` is beside it.

## Cost

Bulletins have a new field. If that word is lost, a rejected job's copy still stays until its time is up.
