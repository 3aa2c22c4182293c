# A cancelled row that had moved was paid once its old key had paid another

## Found by

A model that tested the wallet and payrolls, on real processes.

## How it showed

Zoe's row 2 was cancelled, and Bob was put in above her. Bob was paid under `may:2` with `--again`. The next plain run paid Zoe.

## Cause

The search for moved rows passed over a key that had been paid since, whichever payment it had made.

## Fix

A key that stands undoes only the cancel of its own payment ([standing.rs](../../crates/wallet/store/src/payout/standing.rs)).

## Tried and wrong guesses

None.

## Test

`a_cancelled_row_that_has_moved_stays_cancelled_when_its_old_key_pays_another` in [payrolls.rs](../../crates/cli/tests/end_to_end/wallets/payrolls.rs). It was seen to fail without the fix.

## Cost

A row that is added later under that name, and equals a cancelled one in payee, amount and memo, needs `--again`.
