# A lost claim of a revocable payment was not named

## Found by

A model that tested the clients, following up other tests' leads and the journal.

## How it showed

A restore lost the shop's claim and kept the payment. The shop was told that it had lost nothing, and the payer took the 400 back.

## Cause

A note was struck from the lost ones as soon as it was seen again, claimed or not.

## Fix

A revocable note whose claim is lost stays among the lost payments until it is claimed again. The wallet claims it again unasked, and the command that finds the
loss waits for that.

## Tried and wrong guesses

A second loss would have wiped the mark that the note had been claimed, so the mark is kept. A final note's lost claim is still not named, since nobody else can
take it.

## Test

`a_lost_claim_reclaim_or_void_is_named_and_what_pays_nobody_is_made_again`. It was seen to fail on the code of 71001ba.

## Cost

Saving a transaction that consumes notes asks once whether any is lost.
