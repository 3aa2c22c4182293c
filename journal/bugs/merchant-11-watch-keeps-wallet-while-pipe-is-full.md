# `watch` kept the wallet while its output was full

## Found by

A model that tested a merchant's tools.

## How it showed

A shop's loop that refunded from inside the pipe waited a minute and failed, for ever.

## Cause

It wrote with blocking calls, and looked for other commands only between pages.

## Fix

A [thread](../../crates/cli/src/wallet/watch/printer.rs) prints, and the whole turn races against being wanted. `--once` steps aside while its output is full.

## Test

`watch_steps_aside_while_nobody_reads_its_output` in [merchants.rs](../../crates/cli/tests/end_to_end/wallets/merchants.rs) failed before the fix.

## Cost

One write for each line, and two pages in memory.
