# `history --from` and `--to` dropped a time's offset

## Found by

A model that tested a merchant's tools.

## How it showed

`19:04:10.596+02:00` was read as 19:04 UTC, and gave an empty statement.

## Cause

After a fraction, the date parser passes over an offset. A `--to` with a fraction also had 999 ms added.

## Fix

Any offset but that of UTC is refused, as it was without a fraction. A time with a fraction stands for its millisecond.

## Test

`a_time_is_in_utc_and_as_exact_as_it_is_written` in [history.rs](../../crates/cli/src/wallet/history.rs). It was seen to fail with the check of the offset taken out.

## Cost

None.
