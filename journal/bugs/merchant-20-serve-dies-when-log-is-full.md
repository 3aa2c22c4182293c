# `serve` panicked at a failed webhook if its log could not be written

## Found by

A model that tested a merchant's tools.

## How it showed

With standard error on a full disk, the first post that failed ended `serve` with exit 101, and again at each restart.

## Cause

`eprintln!` panics when its write fails, and waits for good on a full pipe.

## Fix

The program defines its own `eprintln!`, which hands the line to the thread that writes the nodes' logs. That covers `notices`, the news of a loss and every later use.

## Tried and wrong guesses

Ignoring the write's result at each place would have left the wait on a full pipe.

## Test

`a_server_whose_log_cannot_be_written_posts_again_after_a_failure` in [serving.rs](../../crates/cli/tests/end_to_end/wallets/serving.rs). It failed with the earlier macro.

## Cost

On a terminal, a message can appear just after a line of standard output that came later.
