# A payroll was refused for a month in its memo

## Found by

A model that tested the last fixes to the wallet, on real processes.

## How it showed

`25000,5月工资` ("May salary") was refused as possibly one number. A column whose only filled cell was `PHP` or `BOB` was refused as a second currency.

## Cause

The fix for shop-8 took any three characters that are not ASCII for a unit, and any code in capitals for a currency.

## Fix

Text that begins with the sign for a month or a year is no unit. Twelve codes that are also words or names do not make a column one of currencies by themselves, if its header is one of nine for free text, such as `memo` or `name`.

## Tried and wrong guesses

The first fix excused those codes under every header that was not known to name a currency. A payroll with `PHP` beside empty cells under `货币` then passed, and would have paid pesos as the ledger's currency. No list has every language, so the list is now of the headers that excuse.

A list of units in place of the rule was weighed and left: a unit that it lacks would pay a wrong amount, while a refusal only asks for quotation marks. The sign for a day stays a unit, since 日元 is the yen.

## Test

`a_memo_that_begins_with_a_month_or_a_year_is_no_end_of_an_amount` and `a_payroll_in_two_currencies_is_refused` in [formats.rs](../../crates/wallet/store/tests/formats.rs). Both were seen to fail without the fix.

## Cost

Under any other header, one of those twelve codes beside empty cells is refused, and the column must be renamed or removed. Other short memos, such as `5 мая`, still need quotation marks.
