# A payroll forgot a row that was cancelled in an outage

## Found by

A model that tested the merchants' and payrolls' commands on real processes.

## How it showed

`cancel may:2` exited with 3 in an outage. The next run of the payout paid the row.

## Cause

On opening, every unfinished row was marked as needing no void, also a cancelled one. It failed with none, and the file forgot it. The file could not tell a
cancel from a withdrawal, so a withdrawn refund was voided after a crash.

## Fix

`Limit::Withdrawn` is saved apart from `Limit::Cancelled`, and `keep_local` leaves a cancel alone. A cancel or a void outranks an earlier withdrawal. The file
never forgets a cancelled row.

## Tried and wrong guesses

An order kept its first cause of failure. A withdrawn refund that was then cancelled would so have been planned again, and with `--again` paid. Reading found
that, as it did a plain `pay` under a row's key being told `failed` with no void. Such a repeat now makes the failure final.

## Test

`a_row_that_is_cancelled_in_an_outage_stays_cancelled_wherever_it_moves` and `a_withdrawal_voids_nothing_after_a_restart_and_a_cancel_outranks_it`. Both were
seen to fail on the code of 71001ba.

## Cost

The new limit is part of the file's version 6. A withdrawal that an earlier release saved is read as a cancel.
