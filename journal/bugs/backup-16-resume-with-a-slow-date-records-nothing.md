# A resume with a slow date recorded nothing

## Found by

A model that tested backups and restores.

## How it showed

A second resume ran from an older copy of the operator's folder, on a machine whose date was before the first. It reported success, and the chain showed one loss of two.

## Cause

The loss's time came from the date and the folder's record alone, so the chain already seemed to show it.

## Fix

The time is also later than every chain, loss and mark that a disk reports. A replica refuses an announcement that is not later than what it knows.

## Tried and wrong guesses

Being later than each disk's `restored_ms` is not enough: a replica that misses blocks of a later chain waits for a loss after that chain's start.

## Test

`a_loss_is_recorded_although_the_date_is_before_the_last_one` in [histories.rs](../../crates/cli/tests/end_to_end/replicas/restores/histories.rs). It failed against the program of 71001ba.

## Cost

With a slow date the recorded time is 2 ms after the last loss, and not the true one.
