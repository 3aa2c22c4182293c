# A history cursor from before a loss of blocks skipped payments that survived

## Found by

A model that tested the clients.

## How it showed

Five of six surviving payments were on no page, with no error.

## Cause

After a loss the committed orders are read again, into new places. Nothing tied a cursor to the old ones, or to its file.

## Fix

The file holds a random number that changes whenever the orders are renumbered, and each cursor is sealed with it. So a cursor of another account, device or history is refused, as is a mistyped one.

## Tried and wrong guesses

The chain's `restored_ms` would miss a restore that nobody announced, another device's cursor, and the renumbering of a migration.

## Test

`a_history_cursor_from_before_a_loss_is_refused` in [books.rs](../../crates/cli/tests/end_to_end/wallets/books.rs) failed before the fix.

## Cost

One small table in the wallet file's version 6.
