# A payout that had checked its rows paid a cancelled row that had moved

## Found by

A model that tested the fixes to cancels, on real processes.

## How it showed

One device checked a corrected file, with Zoe at row 3, and was suspended or killed. The other cancelled her old row 2, and exited 0. The first then read the void, and paid Zoe.

## Cause

Only the check of the rows looks at [marks](../../crates/wallet/store/src/payout/marks.rs). [The guard](../../crates/wallet/store/src/shell/payouts.rs) that sends rows back to that check looked at another device's payments, and not at its voids.

## Fix

Another device's void of a key under the payout's name also withdraws the rows, saved ones included, until they are checked again.

## Tried and wrong guesses

Weighed and left: checking again at any mark. A mark does not show its payout, so each cancel of a till's `order:17` would have stopped a payroll.

## Test

`a_row_that_is_cancelled_under_its_old_key_after_the_check_is_not_paid` in [payrolls.rs](../../crates/cli/tests/end_to_end/wallets/payrolls.rs). It was seen to fail without the fix. The finder's script passes, suspended and killed.

## Cost

Such a void costs a running payout one more check. The saved rows of one that was cut off wait until it is run again.
