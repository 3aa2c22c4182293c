# A lost reclaim was not named

## Found by

A model that tested the wallet on real processes.

## How it showed

A restore lost Ann's reclaim of 400. She was told that she had lost nothing, and the payee claimed it.

## Cause

Only orders and received notes were set aside when the wallet started over.

## Fix

Reclaimed notes are set aside too, and listed as received and `lost` until they are reclaimed again, as lost claims are
([client-6](client-6-lost-claim-of-a-revocable-payment-is-not-named.md)).

## Tried and wrong guesses

A new kind of entry would break programs that match on the kinds. Reclaiming again unasked was left out: it takes from another party, who may have been told of
the payment since.

## Test

`a_lost_claim_reclaim_or_void_is_named_and_what_pays_nobody_is_made_again`. On 71001ba it fails at the lost claim, which comes first.

## Cost

None.
