# Later long chains passed accepted payments

## Found by

A model that tested [surge-8's fix](surge-8-long-chains-are-promised-too-much.md), which caused it.

## How it showed

In a pool of 50 proofs a second, about 640 single payments with 20 s to live heard `accepted`. Chains of ten with 60 s followed, and then chains of sixty with 120 s. Of the single payments, 40 to 51 expired.

## Cause

The time to prove all promised heavy payments is compared with the first one's due time, so the third wave made the second take every other turn at once. The single payments had been quoted before either came.
The trial with random bursts had not shown it.

## Fix

A heavy payment takes no turn out of place while the first light job is one that came before it (since replaced by [the line](../../crates/pool/dispatch/src/machine/promised.rs)). Its own longest wait counted those.

## Test

`long_chains_take_no_turn_from_payments_that_were_promised_before_they_came` in [promises.rs](../../crates/pool/dispatch/tests/machine/promises.rs) lost 5 without the fix. In two runs of the finder's script none expired.

## Cost

None known.
