# The payroll's guards passed some units and a second currency

## Found by

A model that tested the clients and connectors.

## How it showed

`1,250円` and `12,50 Kč` passed as 1 and 12. So did a column `Cur.` with one `USD` and one empty cell.

## Cause

The guard knew seven units, and counted empty cells only under a header that it knew.

## Fix

Up to three characters that are not all ASCII, or hold a `$`, count as a unit, as do more common words. A column of nothing but ISO codes in capitals, signs and empty cells is one of currencies under any header.

## Tried and wrong guesses

The find also named `12,50` above `500,1001`, which passes as 12 with the number 50 beside it. That is meant, and two tests hold it: the row is whole, and four digits show that the column has numbers of its own.

## Test

`a_bad_payroll_names_the_row_and_the_cause` and `a_payroll_in_two_currencies_is_refused`. Both were seen to fail without the fix.

## Cost

Some sound files are refused, such as one with the bare memo `12 月`. Quoting the cell gets past that.
