# A hundred odd memos jammed the webhook

## Found by

A model that tested a merchant's tools.

## How it showed

A post of 123 kB was refused for ever, and nothing came after it.

## Cause

A post was bounded by its count, and JSON writes a control character as six bytes.

## Fix

A post's payments end at 20 kB, as the specification advises, so no payer can make a post larger than ordinary ones.

## Test

`no_memos_make_a_post_large` in [webhooks.rs](../../crates/cli/tests/end_to_end/wallets/webhooks.rs) failed before the fix.

## Cost

A backlog takes about twice as many posts.
