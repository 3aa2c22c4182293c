# One waiting reclaim hung every other claim

## Found by

A model that tested the wallet.

## How it showed

Beside a reclaim that waited three days, `claim()` and other reclaims committed and never returned.

## Cause

All callers were answered together, when no note at all was due. A note also stayed due after its caller had left.

## Fix

Each [caller](../../crates/wallet/store/src/shell/waiters/claims.rs) waits for the notes of its kind that were due once the wallet had read the mailbox for it. A reclaim that waits for its moment ends when its last caller leaves.

## Tried and wrong guesses

"No incoming note is due" would still never come on a busy till. Nor would "the mailbox is not being read" beside steady syncs.

## Test

`a_claim_or_a_reclaim_waits_only_for_its_own_notes` in [waits.rs](../../crates/cli/tests/end_to_end/wallets/waits.rs) failed before the fix.

## Cost

One pass over the notes for each call.
