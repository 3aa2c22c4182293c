# More connections than `serve` had open files for stopped its wallet

## Found by

A model that tested the wallet as apps and shops use it.

## How it showed

Under a limit of 1,024 open files, 1,100 callers each made one payment. All failed, and so did every call after they had left.

## Cause

`serve` accepted connections without bound. SQLite opens its journal for each write, found no descriptor, and the wallet stopped.

## Fix

`serve` keeps the same reserve of files as a gateway. Further connections wait in the kernel's queue.

## Tried and wrong guesses

[Exiting when the wallet stops](merchant-10-history-cursor-kills-serve.md) would by itself have turned this into an exit under load.

## Test

`more_callers_than_the_server_has_files_for_wait_their_turn` in [serving.rs](../../crates/cli/tests/end_to_end/wallets/serving.rs). It failed before the fix.

## Cost

Callers that hold that many idle connections open keep others waiting.
