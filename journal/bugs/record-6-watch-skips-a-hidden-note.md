# `watch` could skip a hidden note for good

## Found by

A model that read the record.

## How it showed

By the code: one gateway left a note out, another device claimed it, and no honest gateway answered within the check's few seconds. The cursor then passed the payment.

## Cause

A check that timed out counted as passed.

## Fix

A page passes a claim whose note the wallet has not seen only if two gateways have listed that part of the mailbox, or the wallet has fetched the note by its position and held it against its block. Otherwise it is refused, and `watch` and the webhook try again.

## Tried and wrong guesses

Printing the note late, under a later cursor, would give devices different cursors. The first fix knew only the two listings, and held that nothing can show a note that a wallet's only gateway hides. But the claim names its position. The note's path is not enough, since it does not cover the sealed bytes.

## Test

`a_tills_only_gateway_cannot_make_it_skip_a_payment` and `watch_fetches_an_unseen_claim_through_the_one_gateway_that_is_up`. Both were seen to fail without the fix.

## Cost

A till reads one whole block for each such note.
