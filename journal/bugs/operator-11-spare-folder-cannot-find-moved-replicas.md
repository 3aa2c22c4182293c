# A spare folder could not find replicas that had moved

## Found by

A model that tested the operator's tools.

## How it showed

Every replica was moved, and one was then rebuilt from its spare folder. It dialled the others' former addresses for ever.

## Cause

A change wrote its charter only into the folder of the replica that changed, and a charter travelled only from server to caller.

## Fix

Every charter is written into all folders in `net/`. Running replicas also send theirs when they ask a peer about its disk, once a second, and so does the operator.

## Tried and wrong guesses

Updating `net/` alone leaves out every other copy, such as the chart's secrets.

## Test

`a_spare_folder_that_knows_nobodys_address_joins` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs). It failed against the program of 71001ba.

## Cost

Each replica sends its charter to each peer once a second.
