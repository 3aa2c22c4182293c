# A listener was not told that a payer had taken a note back

## Found by

A model that tested the wallet.

## How it showed

`unclaimed` went from 900 to 0 with no call of `changed`.

## Cause

The binding dropped the events for a lost note, a failed order and an accepted one.

## Fix

The first two are changes, and the wait of the third goes to `waiting`.

## Test

`test_a_listener_hears_that_a_payer_has_taken_a_note_back` in [test_wallet.py](../../crates/wallet/ffi/tests/test_wallet.py) failed before the fix.

## Cost

None.
