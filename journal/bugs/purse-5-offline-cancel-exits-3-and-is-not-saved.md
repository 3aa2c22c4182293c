# A `cancel` exited with 3 and was not saved

## Found by

A model that tested the wallet's fixes on real processes.

## How it showed

With no network, `cancel` of a key that the device had never read exited with 3, which promises that the wallet goes on with it. It did not, and another device
paid.

## Cause

A key with no fate got the same `unknown` as a cancel that was saved.

## Fix

It exits with 1 and the code `unavailable`, and says that the cancel is not saved. 71001ba exited with 1 too.

## Tried and wrong guesses

Saving it was weighed and not built. It would void a mistyped key that the same command refuses when online, and an account with no money would call the key
failed with no void.

## Test

`a_cancel_that_cannot_be_saved_is_not_called_unknown`.
It was seen to fail without the fix.

## Cost

None.
