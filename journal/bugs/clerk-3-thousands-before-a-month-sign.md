# 25,000月薪 paid 25

## Found by

A model that tested the wallet and payrolls, on real processes.

## How it showed

An unquoted `25,000月薪` (25,000, monthly salary) was read as 25 with a memo. 71001ba does the same.

## Cause

The fix for [payer-2](payer-2-month-in-the-memo.md) excused the signs for a month and a year after any digits.

## Fix

They are excused only after one or two digits, and a month only from 1 to 12 ([cells.rs](../../crates/wallet/store/src/payout/cells.rs)). Three digits before text that is not ASCII are refused like three before a space, since some scripts have no spaces.

## Tried and wrong guesses

`12,50年` still passes, since it has the shape of `25000,26年度`.

## Test

`a_memo_that_begins_with_a_month_or_a_year_is_no_end_of_an_amount` in [formats.rs](../../crates/wallet/store/tests/formats.rs). Its new cases were seen to fail without the fix.

## Cost

After an amount under 1,000, a memo such as `101号室の家賃` needs quotation marks.
