# `notices` missed an address that was listed while it was cut off

## Found by

A model that tested a merchant's tools.

## How it showed

Only the older of two paid addresses was printed.

## Cause

It read the list, and then waited for the tip.

## Fix

It reads the list once the tip has come.

## Test

`an_address_that_is_listed_in_an_outage_counts_for_the_blocks_made_in_it` in [notices.rs](../../crates/cli/tests/end_to_end/wallets/notices.rs) failed before the fix.

## Cost

None.
