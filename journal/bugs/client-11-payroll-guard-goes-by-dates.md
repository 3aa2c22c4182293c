# The guard against a mistyped payroll name went by the replicas' dates

## Found by

A model that tested the clients, following up other tests' leads and the journal.

## How it showed

With the replicas' dates four days ahead, `--key May` paid everyone again, seconds after `--key may`. It did with true dates too, if each amount differed by 1.

## Cause

"The last three days" compared two headers' dates, and nothing compared names.

## Fix

A payment is older than three days only by the replicas' date, the device's date and the count of blocks at their longest interval, all three. A new name that
differs from an earlier one only in capitals or outer spaces needs `--again`, at any age.

## Tried and wrong guesses

The chain clock does not help, since a restart of every replica can add a wrong date to it. The device's date alone misses a first payout that was dated too
early.

## Test

`an_unnamed_file_is_refused_if_any_payout_has_ever_paid_one_of_its_recipients` has the dates, and the end of
`a_paid_row_that_moves_into_an_unpaid_rows_place_is_refused` the name. The first cannot be built on 71001ba, where the guard took only a date. It was seen to fail with the count of blocks taken out of the guard.

## Cost

On a network that has stood still for days, the guard lasts longer than three days. A new name's check scans the account's keys.
