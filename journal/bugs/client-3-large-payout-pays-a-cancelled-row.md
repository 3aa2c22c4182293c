# A large payout paid a row that another device had cancelled

## Found by

A model that tested the clients, following up other tests' leads and the journal.

## How it showed

A laptop had checked 65,536 rows when the office cancelled the last, with exit 0. The laptop paid it.

## Cause

Rows were checked for voids once, and then placed in batches on terms that pass over every void.

## Fix

Placing a row looks at its void again. A plain run passes over none, and one with `--again` only over those that are older than the run, by the chain clock. A
row that is refused sends the run back to its check, which names it.

## Tried and wrong guesses

The report would have counted each void as a rival. That starts a new check, in which `--again` passes over the new void as well:
[apps-12](apps-12-again-payout-overrides-a-later-cancel.md) showed that on real processes.

## Test

`a_row_that_is_cancelled_after_the_check_is_not_paid`. It was seen to fail on the code of 71001ba.

## Cost

None beyond a column in the file.
