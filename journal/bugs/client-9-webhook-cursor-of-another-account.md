# A new wallet took up another account's webhook cursor

## Found by

A model that tested the clients.

## How it showed

A wallet made under the name of a deleted one never posted its first payment, or posted a false `payments.lost`.

## Cause

The cursor's file held a bare number, and any unknown cursor was taken for a loss.

## Fix

A second file names the account. Another account starts from 0, and says so. An unknown cursor is a loss only if this server posted it or the chain has been restored. Otherwise `serve` stops with the cause.

## Tried and wrong guesses

- The account cannot go into the cursor's own file, into which the manual has merchants write a number.
- Refusing to start would be safe too, but 0 is the one right place for an account that has posted nothing.

## Test

`a_new_account_under_an_old_name_posts_all_of_its_payments_under_new_ids` in [webhooks.rs](../../crates/cli/tests/end_to_end/wallets/webhooks.rs) failed before the fix.

## Cost

That of [merchant-21](merchant-21-webhook-ids-collide.md). A cursor that an earlier release left names no account, and is believed if the account has it.
