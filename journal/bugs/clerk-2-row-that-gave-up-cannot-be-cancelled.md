# A payout's row that had given up could not be cancelled

## Found by

A model that tested the fixes to cancels, as a lead, and a model that tested the wallet and payrolls, on real processes.

## How it showed

A payout said `unknown` in an outage, and its rows reached their give-up time. `cancel may:2` then said `not_found`, and the next run paid the row. Since [cancel-1](cancel-1-checked-payout-pays-a-moved-cancelled-row.md), reading another device's cancel of one row did the same to all the rest.

## Cause

An order that ends with no final answer was deleted from the file, so that its key could be given again. So were a withdrawn list and any other withdrawn order.

## Fix

The file keeps such orders in [a table of their own](../../crates/wallet/store/src/store/dropped.rs) until their keys are paid or voided. Only `cancel` reads it: it takes the order up again, and cancels it like any other, with its mark.

A row that this device was never given is still `not_found`. A payout gives the wallet 65,536 rows at a time.

## Tried and wrong guesses

Weighed and left: keeping the rows as failed, which the history would show and the next run take back. And voiding any key under a payout's name, which would call a mistyped key cancelled, and could make no mark.

## Test

`a_row_that_has_given_up_can_be_cancelled` in [payrolls.rs](../../crates/cli/tests/end_to_end/wallets/payrolls.rs). It was seen to fail without the fix.

## Cost

One more query for each transaction that is saved. The rows of a payout that is never finished stay in the file.
