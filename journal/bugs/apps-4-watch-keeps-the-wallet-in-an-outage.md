# `watch` never stepped aside in an outage

## Found by

A model that tested the apps and tills.

## How it showed

`cancel` waited a minute for the wallet, and was not saved.

## Cause

The turn could end only after a sync had succeeded.

## Fix

The [whole turn](../../crates/cli/src/wallet/watch.rs) races against being wanted. Its shortest length counts from the sync, or from when the ledger has [gone quiet](till-4-watch-never-prints-beside-steady-commands.md).

## Test

`watch_steps_aside_in_an_outage` in [merchants.rs](../../crates/cli/tests/end_to_end/wallets/merchants.rs) failed before the fix.

## Cost

None.
