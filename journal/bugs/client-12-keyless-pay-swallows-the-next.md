# A keyless payment swallowed the next equal one

## Found by

A model that tested the clients, following up other tests' leads and the journal.

## How it showed

A caller ended `pay` on reading its receipt, or the disk was full after the commit. The next equal `pay` exited with 0 and paid nothing.

## Cause

The order was marked as answered only after the receipt was printed, and an error was dropped.

## Fix

Before printing, the key is written and synced into the lock's file. After a cut in that window the same command exits with 5 and asks, which is true whichever
way it went. If the note cannot be synced, the command says so.

## Tried and wrong guesses

Saving the mark in the database, as the report proposed, fails in its own second case: on a full disk the wallet has stopped by then. The lock's file has its
room already. Holding off signals would not cover a kill.

## Test

`a_keyless_payment_that_is_ended_on_its_receipt_does_not_swallow_the_next`. It was seen to fail on the code of 71001ba.

## Cost

One more sync before the receipt of a command with no `--key`.
