# Different payments had the same `webhook-id`

## Found by

A model that tested a merchant's tools.

## How it showed

Two tills both posted `msg_0_1024`, and a receiver that drops repeated ids lost one.

## Cause

The id was made of two cursors, and every account goes through the same ones.

## Fix

Each post has a random id, which is [saved](../../crates/cli/src/wallet/serve/webhooks/place.rs) before it is sent, so that a restart repeats it.

## Tried and wrong guesses

The account and the cursors, or a hash of the body, give a replay its old ids. They do the same to a surviving payment that is posted again after `payments.lost` has voided it, and the receiver would drop that for good.

## Test

`a_new_account_under_an_old_name_posts_all_of_its_payments_under_new_ids` in [webhooks.rs](../../crates/cli/tests/end_to_end/wallets/webhooks.rs) failed before the fix.

## Cost

A second small file beside the cursor, and three synced writes for a post in place of one.
