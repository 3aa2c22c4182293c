# A long reclaim window ended two minutes late

## Found by

A model that tested the wallet on real processes.

## How it showed

`--reclaim-after 3days` ended after 3 days and 120 s on an idle network. The manual says 5 s.

## Cause

A window of twenty times the order's patience was never hurried.

## Fix

Every first attempt is hurried. After a queue, such a window still gets the whole patience.

## Tried and wrong guesses

Hurrying its later attempts too would shorten the life of a payment that is accepted and left.

## Test

`a_long_reclaim_window_ends_within_five_seconds_of_what_was_asked`. It was seen to fail on the code of 71001ba.

## Cost

In a queue, such a payment is sent twice.
