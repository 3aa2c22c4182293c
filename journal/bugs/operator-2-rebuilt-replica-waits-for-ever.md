# A rebuilt replica waited for ever for replicas that were up

## Found by

A model that tested the operator's tools.

## How it showed

After `tally replicas add`, one of the first replicas was rebuilt from its spare folder. It waited for the two newcomers, which were serving.

## Cause

It made its list of peers once, before the first handshake brought the charter.

## Fix

It makes the list again in every round.

## Tried and wrong guesses

None.

## Test

`a_spare_folder_from_before_an_addition_joins` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs). It failed against the program of 71001ba.

## Cost

None.
