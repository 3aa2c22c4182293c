# After a network shrank, a new folder could not start

## Found by

A model that tested the operator's tools.

## How it showed

Five replicas became three, and one was moved. It exited at every start: its `node.toml` listed three replicas, and genesis had five.

## Cause

A check from before the members could change.

## Fix

The check is deleted, since the charter gives the members.

## Tried and wrong guesses

Padding the list would have left the folders that are already written unable to start.

## Test

`a_folder_that_is_written_after_the_network_has_shrunk_starts` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs). It failed against the program of 71001ba.

## Cost

None.
