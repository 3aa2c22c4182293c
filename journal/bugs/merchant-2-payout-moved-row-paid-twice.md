# A paid row that moved up was paid again

## Found by

A model that tested the merchants' and payrolls' commands on real processes.

## How it showed

Of three rows the second met an overdraft, and the answer began "nothing was paid", though the run had paid the other two. The office deleted that row, and the
third was paid again as `may:2`.

## Cause

Only the keys up to the file's length were looked at. Each refusal had "nothing was paid" built into its text.

## Fix

`payout/standing.rs` looks at every committed key of the payout, and refuses a file that is too short for them, unless it has nothing to pay. A refusal is now a
cause and two counts: the rows paid by this run, and before it.

## Tried and wrong guesses

Refusing only when an unpaid row has the same recipient would let through a row that moved and got a new address. The price is that a paid last row cannot be
deleted while others are unpaid.

## Test

`a_paid_row_that_moves_into_an_unpaid_rows_place_is_refused`. It was seen to fail on the code of 71001ba.

## Cost

A check also scans the payout's keys in the index. `PayoutError` has other variants, and the codes in JSON are the same.
