# A request that was taken back read as paid

## Found by

A model that tested the bindings, the HTTP API and the command line on real processes.

## How it showed

The phone paid a request and took the payment back. A tablet that had not heard was told `repeat`, with exit 5.

## Cause

The guard made its answer on reading the payment, before it had read the reclaim.

## Fix

A withdrawn order is placed again once the account is read, and the usual check answers. The guard keeps no answers. So no caller is told of a withdrawal as a
failure either, as it would have been after a restart.

## Tried and wrong guesses

None.

## Test

`a_request_whose_payment_was_taken_back_is_paid_by_a_device_that_had_not_heard`. It was seen to fail on the code of 71001ba.

## Cost

None.
