# A failed key was paid by another device after a loss of blocks

## Found by

A model that tested the clients, following up other tests' leads and the journal.

## How it showed

The phone's `rent` failed, and a restore lost its void. The tablet paid it with no `--again`. The phone said nothing of that. A key that failed under 447d41e
does the same.

## Cause

After the loss, only the phone's file knows of the failure.

## Fix

**No full fix is possible.** The tablet's file and the ledger are, byte for byte, what they would be had the phone never been given the order, and then the
tablet must pay. What can be done is done: every device that has read the void makes it again, and the command that finds the loss waits for that. It names
those keys, and the ones that another device has paid meanwhile. A device repeats the failure only once the void is back.

The argument was checked again, and holds for the time until a device that knows is online. But being online was not always enough: a new account put its voids off, and a short
command could end before them. That is [shop-2](shop-2-lost-cancel-is-not-voided-on-a-new-account.md), and is fixed.

## Tried and wrong guesses

Refusing all keys after a restore until every device has been online cannot work, since nothing lists an account's devices.

## Test

`a_lost_claim_reclaim_or_void_is_named_and_what_pays_nobody_is_made_again` has the naming and the new void. `a_key_whose_void_was_lost_is_paid_by_no_device` is
expected to fail, and shows what is left.

## Cost

The first command after a loss takes a transaction longer, if voids were lost.
