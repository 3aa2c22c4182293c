# A refund outlived the loss of its payment

## Found by

A model that tested the merchants' and payrolls' commands on real processes.

## How it showed

After a restore, `refund` paid back a payment that the ledger no longer held. With part 1 lost, part 2 was made, and then all 250 again.

## Cause

A refund was planned from the file, and went on when the wallet started over. Parts were counted up to the first gap.

## Fix

The guards hear of a loss of blocks. They withdraw unfinished refunds, lists and payroll rows, also when a file is opened that is still rereading, and the
caller checks again. Parts are summed over every key with the payment's prefix.

## Tried and wrong guesses

A sync before planning does not help a refund that is in flight, and would cost each refund its round trips. An attempt that is at large needs no check: it can
commit only on the very state that it was planned on.

## Test

`no_refund_is_made_of_a_lost_payment_or_after_a_lost_part`. It was seen to fail on the code of 71001ba.

## Cost

A refund whose caller has gone is dropped at a loss of blocks, and must be given again.
