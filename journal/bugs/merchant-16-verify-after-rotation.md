# After `rotate`, `receipt verify --to` called a good payment undeliverable

## Found by

A model that tested a merchant's tools.

## How it showed

It said that the wallet would not find a note which `watch` then claimed.

## Cause

Any difference from the one address's seal was taken for a lost note.

## Fix

`--to` can be repeated, and any of the addresses will do. A right mailbox with another seal has a refusal of its own, which says what is known.

## Tried and wrong guesses

Accepting any note in the right mailbox would pass one that is sealed to nobody.

## Test

`a_receipt_verifies_against_any_of_a_rotated_accounts_addresses` in [books.rs](../../crates/cli/tests/end_to_end/wallets/books.rs) failed before the fix.

## Cost

None.
