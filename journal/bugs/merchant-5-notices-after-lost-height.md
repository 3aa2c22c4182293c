# `notices --after` took a height from lost blocks

## Found by

A model that tested a merchant's tools.

## How it showed

Once the restored chain had passed that height, it started with no word, and skipped the payments below it.

## Cause

A height does not name a block across a restore.

## Fix

Each line has a `cursor` with a part of the block's hash, which `--after` checks. A bare height is refused if its block was made after a restore. Each block is also checked for a restore before it is printed.

## Tried and wrong guesses

Going back to the restore for a bare height would repeat all pushes since then, at every restart for ever.

## Test

`a_place_in_lost_blocks_is_refused` in [notices.rs](../../crates/cli/tests/end_to_end/wallets/notices.rs) failed before the fix.

## Cost

On a network that has been restored, a back end must store the cursor in place of the height.
