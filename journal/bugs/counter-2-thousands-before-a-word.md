# 25,000/month paid 25, and 13月薪 was refused

The part that this entry leaves open is closed in [Reading a payroll without guessing](../payroll-reading.md).

## Found by

A model that tested the wallet and its HTTP API, on real processes.

## How it showed

An unquoted `25,000/month` or `25,000inr` was read as 25 with a memo, as on 71001ba. Since [clerk-3](clerk-3-thousands-before-a-month-sign.md), `25000,13月薪` was refused.

## Cause

Three digits were suspect only before a unit, a space or text that is not ASCII. Only the months 1 to 12 were excused, and a bonus is called the 13th to 16th.

## Fix

One rule: a comma with one to three digits before it and exactly three after it may set off thousands, whatever follows. A sign such as `$` before the first digits does not count. Months go up to 16 ([cells.rs](../../crates/wallet/store/src/payout/cells.rs)).

## Tried and wrong guesses

The first fix spared text with a further digit, for invoice numbers such as `123-456`. So `25,000/12` and `25,000Q1` still paid 25. No list of endings can be right, since `25,123-456` has both readings.

The check for a decimal comma, as in `12,50 €`, still goes by a list of units. An amount has no decimals, so such a row has only one valid reading, and `1,12 May` or [`25000,5月工资`](payer-2-month-in-the-memo.md) must pass. `12,50/h` thus paid 12, with the memo `50/h`. Now the unit ends at a slash that no digit follows, so such a rate is refused, and `12/03 salary` passes.

That part stays open: `12,50 net` and `12,50 per hour` pay 12. No rule without a list of words can refuse them and pass `12,12 March`, since `12,12 net` has the same shape. Weighed and left: refusing every memo that begins with one or two digits, which stops ordinary payrolls; passing only numbers up to 31, which still pays `12,25 net` and stops `40 hours`; and refusing any sign after the digits, which stops `12-Mar` and `10% bonus`.

## Test

`a_memo_that_begins_with_a_month_or_a_year_is_no_end_of_an_amount` in [formats.rs](../../crates/wallet/store/tests/formats.rs). Each half was seen to fail without its fix, and so was `a_comma_that_could_set_off_thousands_is_refused_whatever_follows_them`. So was `a_rate_with_a_decimal_comma_is_refused_and_a_date_is_a_memo`. `a_decimal_comma_before_any_word_is_refused` is expected to fail.

## Cost

After an amount under 1,000, a memo such as `101A` or `123-456` needs quotation marks. So does `12/Mar` after any amount.
