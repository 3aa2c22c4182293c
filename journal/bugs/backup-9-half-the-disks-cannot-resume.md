# With half of the disks lost, the alarm said to resume and the resume refused

## Found by

A model that tested backups and restores.

## How it showed

Two disks of four, or one of two, were restored. Nobody served, and the resume said that no replica was waiting.

## Cause

Joining, the alarm and the resume each counted lost disks in their own way, and differed at exactly half.

## Fix

All three use one set of rules: a resume is needed when the kept voters are no majority.

## Tried and wrong guesses

Counting against the charter's members would take a newcomer's empty disk for a lost one, so the voters come from the logs.
Taking them from the *kept* logs alone left a wait with no end, which the model found: a restored log that had joined named a voter which the rolled-back ones did not.

## Test

`half_of_four_disks_are_lost_and_the_resume_goes_on_from_the_others` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs). It failed against the program of 71001ba.

## Cost

None.
