# A wallet whose date was behind paid an expired request

## Found by

A model that tested the merchants' and payrolls' commands on real processes.

## How it showed

With a date 30 s behind, a new wallet and one that had been closed both paid a request 15 s after its expiry.

## Cause

The wallet asked the network only if its date was behind its own guess, which is only a lower bound. No answer counted as no lag.

## Fix

For a request that expires, a wallet that has seen no block since it was opened asks for the newest. With no answer the outcome is `unknown`, and nothing is
sent.

## Tried and wrong guesses

Turning the expiry into a deadline on the chain clock would cost no call, but that clock is tied to no date. A whole sync would put the mailbox before the
payment.

## Test

`a_new_wallet_whose_date_is_behind_pays_no_expired_request`. It was seen to fail on the code of 71001ba.

## Cost

One more round trip, for the first payment of an expiring request by a wallet that was just opened.
