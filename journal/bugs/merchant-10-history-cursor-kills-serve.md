# One bad history cursor stopped `serve`'s wallet for good

## Found by

A model that tested a merchant's tools.

## How it showed

`GET /v1/history?cursor=1000.1000.18446744073709551615`, with the token that can only read, made the wallet's thread panic. The process ran on and answered 503 to every call, so no supervisor restarted it.

## Cause

The cursor's count of lost payments went unchecked into a sum. And nothing in `serve` watched the wallet.

## Fix

A cursor that counts more lost payments than the file has is `unknown_cursor`. `OpenWallet::stopped` ends with the cause once the wallet can answer no more, whether a write failed, its thread died or another device rotated the key. `serve` then answers for 2 s more, so that the calls under way hear why, and exits.

## Tried and wrong guesses

The test's first two ways to stop a wallet did not stop it. It paid on after a backup was copied over its file, probably because the copy fell within a write. And with a folder in the journal's place, a payment fails at its first read, which leaves the wallet able to go on once the folder is gone. Only a failed write stops it, so the test sends the wallet money.

## Test

`a_server_outlives_any_cursor_and_exits_with_the_cause_once_its_wallet_stops` in [serving.rs](../../crates/cli/tests/end_to_end/wallets/serving.rs). It failed at the cursor before the fix.

## Cost

`serve` needs a supervisor to come back after a failed write, as a replica does.
