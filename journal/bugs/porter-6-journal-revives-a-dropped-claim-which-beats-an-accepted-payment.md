# porter-6: the journal revived a dropped claim, which beat an accepted payment

## Found by

A model that tested gateways, the pool and the kernel.

## How it showed

A claim was accepted at one gateway, and yielded to a payment at another. Both gateways restarted 10 s apart, and the claim committed, for 7 to 12 of 28 phones.

## Cause

A job's end is never written down. That is harmless only if nothing but the ledger or its own time ends a promised job, and a promised claim could yield.

## Fix

A claim is promised only with a payment that is built on it, and then never yields. Any other queued claim hears `POOL_FULL` with `is_queued`. The loose kind of hold is gone. Claims in an older journal are still taken up.

## Tried and wrong guesses

Writing each end down would add a format, and a sync before every answer to a hold. Waiting for every listed gateway would let a dead one hold up recovery. Neither was built.

## Test

`no_restart_revives_a_claim_that_has_yielded` in evidence.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)).

## Cost

A queued claim dies with its gateway, and its wallet sends it again.
