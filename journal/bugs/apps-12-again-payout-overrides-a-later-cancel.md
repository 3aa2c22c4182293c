# A payout with `--again` overrode a later cancel

## Found by

A model that tested the bindings, the HTTP API and the command line on real processes.

## How it showed

A laptop's `payout --again` was suspended, and the office cancelled a row, with exit 0. The laptop woke and paid it.

## Cause

The voided row sent the run back to its check, where `--again` passed over every void.

## Fix

The run is dated once, and passes over only older voids. It is the fix of [client-3](client-3-large-payout-pays-a-cancelled-row.md).

## Tried and wrong guesses

Keeping the set of voided keys from the first check would miss a second void of a key in that set.

## Test

The second half of `a_row_that_is_cancelled_after_the_check_is_not_paid`. On 71001ba that test already fails in its first half.

## Cost

None.
