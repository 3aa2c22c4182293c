# A refused `backup set-store` had already replaced a replica's keys

## Found by

A model that followed up other tests' leads and the journal, on real processes.

## How it showed

With a wrong keys file the command failed, and replica-0's spare folder could no longer start.

## Cause

It wrote the keys before it checked them, or the location.

## Fix

[It checks](../../crates/ops/backup/src/set_store.rs) the keys and the settings for every folder, and writes afterwards.

## Tried and wrong guesses

Checking only the keys first would still spoil them when the location is what is wrong.

## Test

`a_refused_set_store_changes_nothing` in [outages.rs](../../crates/cli/tests/end_to_end/replicas/store/outages.rs) fails on 71001ba.

## Cost

None.
