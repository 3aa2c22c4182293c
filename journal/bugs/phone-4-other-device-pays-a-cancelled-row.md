# Another device paid a cancelled row that had moved

## Found by

A model that tested the wallet on slow links and with no signal, on real processes.

## How it showed

Zoe's row was cancelled, and Bob's was put in above it. The account's second device ran the file, and paid Zoe.

## Cause

A void holds only its key, so only the device that had the order knew whose row it was. [apps-6](apps-6-cancelled-row-that-moves-is-paid.md) took that for final.

## Fix

The cancel of a key of the form `NAME:n` also voids [a mark](../../crates/wallet/store/src/payout/marks.rs): a second key, made from hashes of the first and of its payment. Any device holds its unpaid rows against the marks of the voided keys. To an earlier release a mark is one more void.

A row that 71001ba cancelled has no mark, and the ledger has nothing else to tell its payment by. The device that cancelled it knows, so once it is updated and online it voids the marks of its cancelled rows. On real processes a second device then left the moved row out, where it had paid it. At first that missed a cancel that was still `unknown` at the upgrade, as a run with 71001ba showed: the row was voided with no mark, and the second device paid it. Those are marked too, and that run now leaves the row out. Before the update, no other device can know. `a_row_that_an_earlier_release_cancelled_elsewhere_is_found_wherever_it_moves` is expected to fail.

## Tried and wrong guesses

At first only the unfinished payout's rows were marked, since a till's old `order:17` keys take a transaction for each four, ahead of every new cancel. But a payout that has paid all its other rows is finished, and can still be extended. The cost was then measured, and all are marked.

Weighed and left: refusing every unpaid row on such a device. A restored wallet could then finish an unchanged payout only with `--again`, which pays the cancelled row.

## Test

The end of `a_row_that_is_cancelled_in_an_outage_stays_cancelled_wherever_it_moves`, on a restored wallet. It was seen to fail without the marks. `the_mark_of_a_row_that_an_earlier_release_cancelled_is_owed` has the migration, and failed for the unfinished cancel and for the finished payout.

## Cost

Such a cancel takes one more write, and 48 more bytes of its record. The first command after the update waits for a transaction for each four such keys that 71001ba cancelled or [was withdrawing](payer-1-upgrade-cancels-withdrawn-rows.md): 2.6 s for 190, in one run with timer proofs.
