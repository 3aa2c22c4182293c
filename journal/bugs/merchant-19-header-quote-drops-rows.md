# A quotation mark in a payroll's header dropped rows

## Found by

A model that tested the merchants' and payrolls' commands on real processes.

## How it showed

With `address,amount,"memo` as the header, the first two people were not paid, and the payout exited with 0.

## Cause

The header was never checked for broken quoting.

## Fix

It gets the same check as every row.

## Tried and wrong guesses

None.

## Test

`a_bad_payroll_names_the_row_and_the_cause`. On 71001ba that test already fails at an earlier case.

## Cost

None.
