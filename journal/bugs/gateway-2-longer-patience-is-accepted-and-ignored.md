# A longer patience was accepted and ignored

## Found by

A model that tested the gateway and the pool.

## How it showed

A `Prove` with 5 s of patience was sent again with 100 s, heard `accepted` again, and was dropped after 4.5 s.

## Cause

The pool is told a job's time once, when it starts. Its `OutOfTime` then ended the job, whatever time the gateway had since been given. A standby that took up a job which it already held had the same fault.

## Fix

`OutOfTime` is [a setback](gateway-7-half-the-time-after-an-outage.md), after which a promised job starts again in its old place with the time that it has now.

## Tried and wrong guesses

Telling the pool of the new patience would take a new message, which a dispatcher of the last release would ignore. The retry needs none, and also covers a margin that has fallen.

## Test

`a_job_that_is_sent_again_with_more_patience_outlasts_the_first` in [setbacks.rs](../../crates/gateway/machine/tests/rules/setbacks.rs). It failed before the fix.

## Cost

Such a job is out of the pool's queue for up to a second, once.
