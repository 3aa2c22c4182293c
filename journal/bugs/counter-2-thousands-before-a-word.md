# 25,000/month paid 25, and 13月薪 was refused

## Found by

A model that tested the wallet and its HTTP API, on real processes.

## How it showed

An unquoted `25,000/month` or `25,000inr` was read as 25 with a memo, as on 71001ba. Since [clerk-3](clerk-3-thousands-before-a-month-sign.md), `25000,13月薪` was refused.

## Cause

Three digits were suspect only before a unit, a space or text that is not ASCII. Only the months 1 to 12 were excused, and a bonus is called the 13th to 16th.

## Fix

Three digits are also suspect before any text with no further digit. Months go up to 16 ([cells.rs](../../crates/wallet/store/src/payout/cells.rs)).

## Tried and wrong guesses

Weighed and left: suspecting three digits before anything, which would refuse invoice numbers such as `123-456`. So `25,000/12m` still pays 25.

## Test

`a_memo_that_begins_with_a_month_or_a_year_is_no_end_of_an_amount` in [formats.rs](../../crates/wallet/store/tests/formats.rs). Each half was seen to fail without its fix.

## Cost

After an amount under 1,000, a memo such as `101A` needs quotation marks.
