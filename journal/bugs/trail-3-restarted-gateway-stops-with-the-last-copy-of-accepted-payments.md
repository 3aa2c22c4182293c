# trail-3: a restarted gateway stopped with the last copy of accepted payments

## Found by

A model that tested the other testers' leads.

## How it showed

Every gateway restarted in an outage, and one was then sent SIGTERM. It left within a second, and none of its 148 accepted payments committed.

## Cause

Jobs from the journal wait outside the table until the first block, and `holds_last_copies` did not count them.

## Fix

They count. A gateway that is stopping also takes them up with no block, so that it can pass them to a standby.

## Tried and wrong guesses

Counting them was not enough. A second rolling restart in one outage then hung, as an older test showed, since the gateway could neither finish the jobs nor hand them on.

## Test

`a_gateway_that_has_had_no_block_stays_for_the_jobs_of_its_journal` in evidence.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)).

## Cost

Such a job's patience does not count the time for which its gateway was down. Its deadline still does.
