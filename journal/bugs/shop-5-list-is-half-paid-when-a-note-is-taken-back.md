# A list was half paid when a note that it counted on was taken back

## Found by

A model that tested a shop's wallets on real processes.

## How it showed

The wallet held 100, and 100 more in a revocable note that its payer was taking back. `pay_many([100, 100])` paid the first and ended in `Partial`.

## Cause

The machine paid what the balance covered at once, and claimed the note apart.

## Fix

That of [wallet-6](wallet-6-pay-many-partial-alone.md): none of a list is built until the account holds the money for all of it.

## Test

`no_part_of_a_list_is_paid_if_a_note_that_it_counts_on_is_taken_back`.

## Cost

Such a list waits for its claim.
