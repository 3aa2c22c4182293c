# Version 6 of the wallet file was changed in place

## Found by

A model that read the changes since 1c8e7297.

## How it showed

A file that 1c8e7297 had written failed with the later program. No release wrote version 6.

## Cause

Two fixes added a table and the counts of the history to version 6, which a file of that version never got.

## Fix

They are version 7 ([migrate.rs](../../crates/wallet/store/src/store/migrate.rs)). The step is one write, and adds only what the file lacks. The sums that it has stay, since new ones would hide damage.

## Test

`a_wallet_of_version_6_opens_whole_and_keeps_an_order_that_is_dropped` in [migration.rs](../../crates/wallet/store/tests/migration.rs), on a file that 1c8e7297 wrote. It was seen to fail without the step. On a live network, a file of that program gave the same history, repeated its key and paid a new one.

## Cost

1c8e7297 does not read the file afterwards.
