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

## Tried and wrong guesses

A reserved prefix would change the keys, and devices on two releases would pay each row twice. So the records cannot tell `order:17` from a row, and a file with
no `--key` is still refused if the till has paid one of its people. Giving a name gets past that.

## Test

`a_tills_keys_that_look_like_rows_do_not_send_a_payout_back_to_its_check`. It was seen to fail on the code of 71001ba.

## Cost

A payout keeps its recipients in memory.
