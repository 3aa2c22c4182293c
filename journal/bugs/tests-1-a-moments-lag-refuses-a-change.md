# A moment's lag had a change of replicas refused

## Found by

A model that ran `a_backup_is_resumed_when_most_of_its_voters_have_been_replaced` many times side by side on an overloaded machine.

## How it showed

In 3 of 121 runs, `tally replicas add` ended with "only 2 of the 5 replicas would serve after that change", although all three replicas were running. Nothing was changed or lost.

## Cause

The command looked once at who serves. A sound replica is not ready while it has lost touch with its leader or lags, and adding two to three needs all three.

## Fix

[The check](../../crates/ops/cluster/src/replicas.rs) looks again for ten seconds before it refuses. Removing and moving a replica and replacing its keys share it. The count that it demands is the same.

## Tried and wrong guesses

The runs were looking for something else: [a resume that once did not end](operator-3-backup-from-before-a-removal-never-resumes.md). It ended in each of the 118 runs that came that far.

## Test

`a_replica_that_lags_for_a_moment_does_not_have_a_change_refused` in [membership.rs](../../crates/cli/tests/end_to_end/membership.rs). It failed against the program from before the fix.

## Cost

A change that would really stop payments is refused ten seconds later.
