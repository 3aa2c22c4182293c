# A request that was paid in time read `expired`

## Found by

A model that tested a merchant's tools.

## How it showed

A till that was restarted, or whose claim waited for a prover, said `expired` with no payments, and later `paid`.

## Cause

Only claimed payments counted, and the date was the device's, read after the sync.

## Fix

A request stays `open` while an unclaimed note covers it. It expires by the date of a block that the wallet knew before the sync began, since only up to there is the mailbox surely read. Of two links under one id, the file keeps the later expiry.

## Tried and wrong guesses

- The newest block after the sync may be later than the mailbox's page, which leaves the same false answer for a payment in the last moment.
- A new status `paying` would break clients that were generated from the schema.

## Test

`a_request_that_was_paid_in_time_does_not_expire_while_its_claim_waits` in [books.rs](../../crates/cli/tests/end_to_end/wallets/books.rs) failed before the fix.

## Cost

The first look-up after an expiry may sync twice.
