# `payments.lost` was not posted for a post that had no answer

## Found by

A model that tested a merchant's tools.

## How it showed

The receiver booked 250, the server stopped before the 2xx, the block was lost, and nothing said so.

## Cause

Only the answered cursor was saved and checked.

## Fix

The highest cursor that was sent is saved before the post, and checked after each page is read.

## Tried and wrong guesses

Checked before the page, a loss between the two would go unseen: the new chain has higher cursors, which would replace the lost one.

## Test

`an_unanswered_post_keeps_its_id_and_its_loss_is_posted` in [webhooks.rs](../../crates/cli/tests/end_to_end/wallets/webhooks.rs) failed before the fix.

## Cost

That of [merchant-21](merchant-21-webhook-ids-collide.md).
