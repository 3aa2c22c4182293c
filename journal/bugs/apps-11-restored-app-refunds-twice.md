# A restored app refunded a payment twice

## Found by

A model that tested the bindings, the HTTP API and the command line on real processes.

## How it showed

With `Options.alone`, part 1 failed with no void and part 2 gave back all 250. A restored wallet refunded 250 again.

## Cause

The count of parts stopped at the first one of which the file knew nothing.

## Fix

Parts are summed over every key with the payment's prefix, as for [merchant-1](merchant-1-refund-after-loss.md).

## Tried and wrong guesses

Voiding a refund's key in spite of `alone` would close only this gap, and not one that an earlier release or a loss left.

## Test

The last step of `no_refund_is_made_of_a_lost_payment_or_after_a_lost_part`. On 71001ba that test fails at an earlier step.

## Cost

None.
