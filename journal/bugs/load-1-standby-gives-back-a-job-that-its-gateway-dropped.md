# A standby gave back a job that its gateway had dropped

## Found by

A model that recorded clients under load.

## How it showed

A gateway with two accepted payments of one account was cut off for 12 s. Its standby committed the first, and gave the second back when the gateway returned. Nobody held it then.

## Cause

Without blocks, the gateway ended the parent when its time was over, and the child died with it, though the parent had committed unseen. A standby also gave back jobs that it had itself called accepted.

## Fix

A promised child whose parent has gone rests for 3 s, and ends only once a fresh tip shows that the parent is in no block. A standby keeps any job that a call has joined.

## Tried and wrong guesses

Never giving jobs back would double every job in the pool's queue at each false alarm. The gateway now drops a promised job only for a reason that holds at the standby too.

## Test

`a_child_outlasts_a_parent_that_ended_here_and_committed_unseen` and `a_standby_keeps_a_job_that_it_has_called_accepted_itself` in standby.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)). Both failed before the fix.

## Cost

The promised descendants of a job that has ended stay in the table for 3 s more.
