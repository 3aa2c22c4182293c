# A payout called a row cancelled that another device could pay

## Found by

A model that tested the fixes to cancels, on real processes, as a lead.

## How it showed

A loss of blocks took a row's void, and the account's money. `pay` and `cancel` said `unknown` of the row's key, and `payout` said `failed`.

## Cause

A payout went by the file alone. It neither waited for a void that the device owed, nor asked whether it could be made.

## Fix

A payout waits for its rows' voids before it checks the rows, and says `unknown` if one is still lacking at the end ([answers.rs](../../crates/wallet/store/src/shell/answers.rs)).

## Tried and wrong guesses

None.

## Test

`a_row_is_not_called_cancelled_while_its_lost_void_cannot_be_made_again` in [payrolls.rs](../../crates/cli/tests/end_to_end/wallets/payrolls.rs). It was seen to fail without the fix.

## Cost

Each check of a payout reads the file's failed orders once more. With a void owed, `payout --check` needs the provers.
