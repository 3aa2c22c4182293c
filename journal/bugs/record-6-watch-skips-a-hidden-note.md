# `watch` could skip a hidden note for good

## Found by

A model that read the record.

## How it showed

By the code: one gateway left a note out, another device claimed it, and no honest gateway answered within the check's few seconds. The cursor then passed the payment.

## Cause

A check that timed out counted as passed.

## Fix

A page that would pass a claim whose note the wallet has not seen is refused until two gateways have listed that part of the mailbox. `watch` and the webhook try again.

## Tried and wrong guesses

Printing the note late, under a later cursor, would give devices different cursors. With one gateway in `client.json`, or two that lie, nothing can show a hidden note: no header covers a mailbox.

## Test

`watch_passes_over_no_unseen_claim_on_one_gateways_word` in [merchants.rs](../../crates/cli/tests/end_to_end/wallets/merchants.rs) failed before the fix.

## Cost

After another device has claimed from a receipt, a till that reaches only one of its gateways prints nothing more until it reaches a second.
