# cancel sent the payment that it was to stop

## Found by

A model that tested the wallet and payrolls, on real processes.

## How it showed

A payout's row was saved, and no gateway held it. On a busy machine `cancel` paid it and said "too late", in up to 8 of 30 runs. 71001ba does the same.

## Cause

Opening a wallet resumes its orders, and that raced the command's own call.

## Fix

With `Options::waits_for_first_call` the wallet does nothing until it is called. `tally wallet cancel` opens it so.

The bindings have the same option. Without it `load` resumes at once and `cancel` races the payment, as the manual says, and its answer is true either way.

## Tried and wrong guesses

Weighed and left: waiting for the first call in every wallet. An app that only loads its wallet would no longer finish its payments.

## Test

`a_wallet_that_is_opened_for_a_cancel_does_not_send_the_row_first` in [payrolls.rs](../../crates/cli/tests/end_to_end/wallets/payrolls.rs). It was seen to fail without the fix. `test_a_wallet_that_is_loaded_for_a_cancel_does_not_send_the_payment_first` is the same in Python.

## Cost

None.
