# A `reclaim` with no key ended at a loss of blocks, with nothing taken back

## Found by

A model that tested the last fixes.

## How it showed

The network was restored while `reclaim` waited for its proof. It exited with 0, and the payee could still claim. A `claim` did the same, which the new test showed.

## Cause

A wallet that starts over forgets which notes are due. Only a call for one note was told so. The others took "no longer due" for "done".

## Fix

A call for all notes waits until the chain is read again, and then begins anew (`Waiters::renew_claims`). Of what it had counted, it keeps what the chain still holds.

## Tried and wrong guesses

Marking it like a call for one note was weighed. That repeats it only if it has consumed nothing, and would report notes whose claim was lost.

## Test

`a_claim_or_a_reclaim_of_all_notes_outlasts_a_loss`. Without the fix both calls gave 0.

## Cost

None without a loss of blocks.
