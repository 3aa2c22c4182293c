# A lost cancel hid behind an older void

## Found by

A model that tested the wallet's fixes on real processes.

## How it showed

A key failed before a backup, and was cancelled after it. After the restore, the device that had cancelled neither named the key nor voided it, and another
device's new try paid it.

## Cause

The file has one row for a key's voids. Reading the older void again cleared the mark that [client-7](client-7-failed-key-is-paid-by-another-device.md) had put
on that row.

## Fix

The row stays owed while the void that is read is older than the one that it records.

## Tried and wrong guesses

None.

## Test

`a_lost_cancel_is_made_again_though_an_older_void_of_its_key_survives`.
It was seen to fail without the fix.

## Cost

None.
