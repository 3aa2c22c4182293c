# A cancelled row was paid once it had moved

## Found by

A model that tested the bindings, the HTTP API and the command line on real processes.

## How it showed

Zoe's row was cancelled, and Bob's was put in above it. The next run paid Zoe, and called Bob's row cancelled.

## Cause

Whatever stood in a voided key's place was taken for the cancelled row.

## Fix

If a cancelled order's payment is not in its place, an unpaid row with that payment counts as cancelled too. The row that took the voided key still needs
`--again`.

## Tried and wrong guesses

A void holds only its key, so a device that never had the order cannot know whose row it was. The device that cancelled it always can, and [now tells the others](phone-4-other-device-pays-a-cancelled-row.md).

## Test

The second half of `a_row_that_is_cancelled_in_an_outage_stays_cancelled_wherever_it_moves`. On 71001ba that test already fails in its first half.

## Cost

None.
