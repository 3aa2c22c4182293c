# serve named no lost payment unless incoming was called

## Found by

A model that tested the wallet and its HTTP API, on real processes.

## How it showed

After a loss of blocks, a back end that only paid through `serve` was told of neither its lost payment nor its lost reclaim. 71001ba does the same.

## Cause

Only the handler of `/v1/incoming` printed the news.

## Fix

A task that follows the wallet's events prints it ([mod.rs](../../crates/cli/src/wallet/serve/mod.rs)).

## Tried and wrong guesses

The test first made no call at all, and the server printed nothing in a minute. So the news comes with the first call that catches up, as it does with a command.

## Test

`a_server_that_only_pays_names_what_was_lost` in [losses.rs](../../crates/cli/tests/end_to_end/wallets/losses.rs) was seen to fail without the fix. The finder's script passes.

## Cost

One more message to the wallet's thread for each change.
