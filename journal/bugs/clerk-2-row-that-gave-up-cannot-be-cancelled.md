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

## What is left, and why no fix is possible

A row that gave up under 71001ba is `not_found` too, as a run with that release showed, and the next payout pays it. 71001ba deleted the order, so the file has only the payout's name. A cancel promises that the row stays unpaid wherever it moves, which takes its payment. Voiding the bare key would exit with 0 and then pay the row once it has moved, so the refusal stays. `a_row_that_gave_up_under_an_earlier_release_is_still_in_the_file` is expected to fail.

## Tried and wrong guesses

Weighed and left: keeping the rows as failed, which the history would show and the next run take back. And voiding any key under a payout's name, which would call a mistyped key cancelled, and could make no mark.

## Test

`a_row_that_has_given_up_can_be_cancelled` in [payrolls.rs](../../crates/cli/tests/end_to_end/wallets/payrolls.rs). It was seen to fail without the fix. The table has had [a sum](wallet-4-flipped-bit-pays-twice.md) since version 7 of the file, and `a_page_whose_write_the_disk_lost_forgets_no_dropped_order` failed with that sum taken out.

## Cost

One more query for each transaction that is saved. The rows of a payout that is never finished stay in the file.
