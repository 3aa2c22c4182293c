# `notices` took a half-written file for the whole list

## Found by

A model that tested a merchant's tools.

## How it showed

A payment during an export of two seconds was never printed.

## Cause

Each reading replaced the list.

## Fix

An address counts at once, and is dropped only when the file has lacked it for an hour.

## Tried and wrong guesses

- Waiting for the file to stand still never drops anything from one that changes all day.
- A new inode does not show a finished file: `rm` and `>` make one too.
- Nothing can tell that the file is half written at the start, so the manual advises a rename.

## Test

`a_list_that_is_being_rewritten_loses_no_notice` in [notices.rs](../../crates/cli/tests/end_to_end/wallets/notices.rs) failed before the fix.

## Cost

A removed address is printed for another hour, or until a restart.
