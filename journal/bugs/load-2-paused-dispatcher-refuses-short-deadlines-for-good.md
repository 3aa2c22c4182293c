# After one pause, a dispatcher dropped every payment with a short deadline

## Found by

A model that recorded clients under load.

## How it showed

A dispatcher with 128 busy slots was paused for 13 s. Afterwards it refused every job with 10 s to its deadline, with all slots idle, and did not recover.

## Cause

It read the proofs that had waited in its sockets, and counted its pause as their time. A sample was bounded by six times the average, which each sample raised, so fifty took it to the whole pause. Only a finished proof could lower it.

## Fix

The bound is fixed for half a second at a time. And while a slot would idle, a job needs only the configured time of a proof, so that its proof corrects the average.

## Tried and wrong guesses

Leaving out the samples of overdue leases would keep leases from growing when every proof really is slow, which an existing test demands.

## Test

`a_dispatchers_own_pause_is_not_taken_for_the_time_of_a_proof` in [leases.rs](../../crates/pool/dispatch/tests/machine/leases.rs). It failed before the fix.

## Cost

A pool with room and slow provers may make a proof that comes too late.
