# Promised payments ran up their account's clock

## Found by

A model that tested gateways and the pool, on real processes.

## How it showed

A shop kept up to four payments under way, in a pool of 10 proofs a second with a queue of 2 s. After 25 s its next was not promised, and expired while hundreds passed it.

## Cause

A regression of [tide-3](tide-3-short-chains-are-promised-too-much.md). Each job moves its account's clock on. A promise pulled the job forward and left the clock, and the account never emptied.

## Fix

When a light account's payment is pulled forward, its clock goes back to what its queued payments account for ([shares.rs](../../crates/pool/dispatch/src/machine/shares.rs)).

## Tried and wrong guesses

The test first offered more than the pool could prove, and so failed with the fix too.

## Test

`payments_that_were_promised_leave_no_debt_to_their_accounts_next` in [promises.rs](../../crates/pool/dispatch/tests/machine/promises.rs) was seen to fail without the fix. The finder's script passes, with no payment over 2.4 s.

## Cost

A look at up to four jobs for each payment that is pulled forward.
