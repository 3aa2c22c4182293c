# A payment whose patience was raised was promised on an old quote

## Found by

A model that tested the latest fixes to the pool and the chain clock.

## How it showed

In a pool of 10 proofs a second, 60 accounts sent four payments with 42 s to live and a patience of 15 s. About 150 heard `POOL_FULL`, and 920 other payments passed them.
Sent again with no limit on patience, all heard `accepted`, and about 75 expired.

## Cause

[chains-2](chains-2-promised-on-an-old-quote.md) quoted a job that others may pass all of its time, so that the quote never came to fit. But that time ended with its patience, and a gateway asks for no new quote when the patience grows.

## Fix

Such a job's longest wait is quoted as a day, which fits no patience (since replaced by [the line](../../crates/pool/dispatch/src/machine/promised.rs)). Gateways do not show that figure to callers.

## Test

`a_quote_that_later_jobs_may_pass_fits_no_longer_patience` in [promises.rs](../../crates/pool/dispatch/tests/machine/promises.rs) was quoted 28 s without the fix.

## Cost

More patience no longer gets such a job, or what is built on it, an `accepted`. Its caller stays until it is proved or quoted anew.
