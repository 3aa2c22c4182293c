# Commands that went through `serve` ignored `--timeout`

## Found by

A model that tested a merchant's tools.

## How it showed

`balance --timeout 2` still waited after 20 s, and a `cancel` whose server stopped exited with 1.

## Cause

The call to the server had no limit, and a lost answer was a plain error.

## Fix

`balance`, `history`, `receipt` and `cancel` give the server the time-out. A cancel with no answer is `unknown`. So is any order or cancel whose wallet closes under it. `reclaim` may rightly wait for days, so it ends when the server leaves a call for the balance unanswered for the time-out.

## Test

`a_command_stops_waiting_for_the_server_that_has_its_wallet` in [waits.rs](../../crates/cli/tests/end_to_end/wallets/waits.rs) failed before the fix. `an_order_whose_wallet_closes_under_it_has_an_unknown_outcome` is beside it.

## Cost

A `reclaim` that waits through a server makes it catch up every 2 s.
