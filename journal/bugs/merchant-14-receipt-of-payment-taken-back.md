# A receipt was given for a payment that another device had taken back

## Found by

A model that tested a merchant's tools.

## How it showed

The till answered 200 until some other call made it sync.

## Cause

`receipt` answered from the file.

## Fix

The command, the API and the bindings catch up first, unless the file has the payment and nobody can take it back. `--offline` answers from the file.

## Tried and wrong guesses

Catching up every time would make every receipt need the network, the passphrase and the lock. So that of a final payment still comes from the file, also if its block was lost unseen, which `verify --live` shows.

## Test

`no_receipt_is_given_for_a_payment_that_another_device_took_back` in [books.rs](../../crates/cli/tests/end_to_end/wallets/books.rs) failed before the fix.

## Cost

The receipt of a reclaimable, unclaimed payment needs a sync.
