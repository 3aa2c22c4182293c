# A cancel was answered before its mark was in the ledger

## Found by

A model that tested the fixes to cancels, on real processes.

## How it showed

Eight rows were cancelled with no signal. Online, on a device that proves, one repeat said `cancelled` and the device left. The other device then paid five of the rows in their new places.

## Cause

A record has room for 219 bytes of voids, and a mark takes 48. After a restart the keys stood in line before all the marks, and `cancel` waits only for its key.

## Fix

Marks go to the front of the line, with `Wallet::void_first`. A device that reads a row's void then has its mark.

## Tried and wrong guesses

Weighed and left: having `cancel` wait for the mark too. A payout that [checks again](cancel-1-checked-payout-pays-a-moved-cancelled-row.md) between the two transactions would still pay the row.

## Test

`no_cancelled_row_is_voided_before_its_mark` in [payrolls.rs](../../crates/cli/tests/end_to_end/wallets/payrolls.rs). It was seen to fail without the fix. The finder's script passes.

## Cost

Every other void waits behind the marks that are owed, of which a transaction holds four.
