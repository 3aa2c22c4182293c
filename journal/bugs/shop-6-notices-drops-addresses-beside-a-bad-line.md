# `notices` dropped new addresses beside a bad line

## Found by

A model that tested the clients and connectors.

## How it showed

A back end appended through a buffer, so its file ended in half a line. A whole new line above that was paid, and never printed.

## Cause

The first bad line threw away the whole reading. A reading that failed was also not repeated until the file changed.

## Fix

[The good lines count](../../crates/cli/src/notices.rs), also beside bytes that are no text. A bad line at the start is still an error.

## Test

`a_bad_line_keeps_no_other_address_out`. It was seen to fail without the fix.

## Cost

While the file has a bad line, no address counts as removed.
