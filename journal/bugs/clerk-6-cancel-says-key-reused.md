# cancel said key_reused of a key that was paid

## Found by

A model that tested the wallet and payrolls, on real processes.

## How it showed

Another device had paid the key with another amount. `cancel` exited with 1, and its repeat with 6. 71001ba does the same.

## Cause

The stopped order ended as one whose key was reused, and `cancel` passed that on.

## Fix

It reads the key's commit, and says that it is too late ([answers.rs](../../crates/wallet/store/src/shell/answers.rs)).

## Tried and wrong guesses

None.

## Test

`a_cancel_is_too_late_if_another_device_has_paid_the_key_with_other_details` in [cancels.rs](../../crates/cli/tests/end_to_end/wallets/cancels.rs). It was seen to fail without the fix.

## Cost

None.
