# A till's keys starved a payout

## Found by

A model that tested the merchants' and payrolls' commands on real processes.

## How it showed

While a till paid under `order:1`, `order:2` and so on, a payout of three rows on another device had not ended after 60 s.

## Cause

Any key of that form counted as another payout's row, so each of the till's transactions sent the payout back to its check.

## Fix

A transaction is a rival only if it has such a key under this payout's name, or for one of its recipients. A lost void of such a key is now made again, like any
other.

A file with no `--key` was also refused if the till had paid one of its people. A device now [notes the names of its payouts](../../crates/wallet/store/src/store/payouts.rs), so it can tell
the orders that it was given one by one.

**What is left, and why no fix is possible:** on any other device, and for what was paid before the upgrade or a loss of blocks, only the records speak. `pay --key order:1` and a payout of one row
named `order` leave the same record, and the second must be refused.

## Tried and wrong guesses

A reserved prefix would change the keys, and devices on two releases would pay each row twice. Taking `order:17` for a row only if `order:1` is known would pass the case, and is wrong:
a payout's first row can be unpaid and leave no trace, and the rows after it would then be paid again. Giving the file a name gets past the refusal.

## Test

`a_tills_keys_that_look_like_rows_do_not_send_a_payout_back_to_its_check`. It was seen to fail on the code of 71001ba.
`a_tills_own_key_is_not_taken_for_a_payrolls_row_and_its_own_row_is` failed without the names. `test_a_tills_key_is_not_taken_for_a_payrolls_row`, now on a second device, is expected to fail.

## Cost

A payout keeps its recipients in memory.

## The rest, in 0.5.0

"No fix is possible" held only while a record could say nothing new. It [now can](../wallet-record-extensions.md). A transaction with such keys and no row carries a one-byte extension, which takes 7 bytes, and other devices note those keys.
The case on a second device passes. A transaction that mixes such keys with real rows says nothing, so its keys count as rows. For what 0.4.0 wrote, the argument above stands, and that is among the limits.
