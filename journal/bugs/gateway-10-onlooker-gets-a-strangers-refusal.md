# `GetOutcome` was answered with a stranger's refusal

## Found by

A model that tested the gateway and the pool.

## How it showed

A stranger sent an accepted intent to a second gateway with a false witness or proof. The owner's `GetOutcome` there got `BAD_WITNESS` or `STALE_REFERENCE`, and the payment then committed.

## Cause

An onlooker waits on whichever job has the intent. If that job ended and the gateway had no other copy, the onlooker got its refusal.

## Fix

Unless the job is known to be the owner's, its onlookers are answered by a replica.

## Tried and wrong guesses

Sending every onlooker to a replica would hide the owner's own refusals, such as a freeze, from a phone that has come back to ask.

## Test

`an_onlooker_is_not_given_the_refusal_that_a_strangers_copy_earned` in [rivals.rs](../../crates/gateway/machine/tests/rules/rivals.rs). It failed before the fix.

## Cost

One read for each such onlooker.
