# A reclaim that waited across a loss of blocks was told that the payment is final

## Found by

A model that tested the fixes to a shop's tools, on real processes.

## How it showed

The network was restored from a backup that held the payment. The waiting call got `not_reclaimable`, and the payment was unclaimed.

## Cause

A wallet that starts over forgets which notes are due, and the [waiter](../../crates/wallet/store/src/shell/waiters/claims.rs) took "not due" for "consumed".

## Fix

A wait for one note that a loss cuts into, and that has not got the note, ends as `Rereading`. A reclaim then begins again on the new chain. A claim by receipt reports `unavailable`, since its repeat must check the receipt's block again.

## Tried and wrong guesses

Failing every waiter at a loss was weighed and left: a plain `claim` is often the call that finds the loss, and works.

## Test

`a_reclaim_goes_on_waiting_after_later_blocks_are_lost` in [losses.rs](../../crates/cli/tests/end_to_end/wallets/losses.rs). It was seen to fail without the fix.

## Cost

One more sync after a loss.
