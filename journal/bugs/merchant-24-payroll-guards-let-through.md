# A payroll's guards let through a second currency and decimal commas

## Found by

A model that tested the merchants' and payrolls' commands on real processes.

## How it showed

Files were paid in which only the foreign row named its currency, a code was in small letters, or the amounts were `1250,75` and `2000,5`.

## Cause

Empty cells were left out, codes were known only in capitals, and a cell of one digit counted as proof that its column held numbers of its own.

## Fix

In a column that is named as the currency, an empty cell is another currency. Codes match in any case. Only four digits, or a count of the rows from 0 or 1,
rule out decimals.

## Tried and wrong guesses

A test held that `EUR` above an empty cell is one currency. The same file with `USD` on top is the bug, and nothing tells the two apart, so that case is now
refused.

## Test

`a_payroll_in_two_currencies_is_refused` and `a_bad_payroll_names_the_row_and_the_cause`. Both were seen to fail on the code of 71001ba.

## Cost

Some sound files are refused, each with its row and what to change.
