# An outage of the pool was taken for poison

## Found by

A model that tested the gateway and the pool.

## How it showed

Twenty provers were killed 25 ms apart, and 3 to 11 good payments got `BAD_WITNESS`. So did an accepted one whose two provers were paused for 5 s, after which one crashed.

## Cause

Every assignment counted as an attempt, even to a prover that came back alive. The third failure gave the job up however many other provers died with it, and reached the gateway as a bad witness, which is final.

## Fix

- An attempt is taken back when its silent prover returns, and the last one is if over three provers were lost within that second. It then waits 1, 2 or 3 s. A job gets three such pardons.
- A job that is given up is refused as `POOL_FULL`, so an accepted one rests and returns. It gets one attempt each time, and its pause doubles from 30 s.
- An accepted job has passed a check, so a prover that later calls it bad is not believed, and it is tried again.

## Tried and wrong guesses

- Having every last attempt wait for a calm second would delay innocent jobs past what an existing test allows, and for ever in a pool that keeps losing provers.
- A temporary refusal alone would let real poison kill three provers every 30 s. With the doubling it kills ten at most in an hour at one dispatcher, or three more with pardons.

## Test

`an_outage_that_reaches_the_provers_one_by_one_is_not_taken_for_poison`, `an_attempt_is_taken_back_when_its_silent_prover_returns` and `a_witness_that_keeps_coming_back_kills_few_provers_in_an_hour_and_is_never_called_bad` in [leases.rs](../../crates/pool/dispatch/tests/machine/leases.rs). They failed before the fix.

## Cost

The provers that real poison kills, as above. A job that follows three dying provers in a pool of three still waits 30 s.
