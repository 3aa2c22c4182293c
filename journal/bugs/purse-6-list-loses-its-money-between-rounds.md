# A later call took a list's money between its two rounds

## Found by

A model that tested the wallet's fixes on real processes.

## How it showed

The wallet had 100, and `goods` (30) was unfinished. `pay_many([goods, delivery 50])` passed its check. A later `pay` of 60 was made, and the list ended in
`Partial`. 71001ba paid the list.

## Cause

The fix of [wallet-6](wallet-6-pay-many-partial-alone.md) placed a list's new orders only after its unfinished ones had ended. Until then nothing held their
money or their place in line.

## Fix

The whole list is placed at once, and its new orders are tied to the unfinished ones (`Wallet::tie`). If one of those is stopped, the new ones are withdrawn in
the same step, and the list is checked again. Until those have committed, the file has the new ones as withdrawn, so that a restart does not pay them alone.

## Tried and wrong guesses

These were weighed and not built. Setting the money aside in the balance stops only lists, since a plain `pay` is judged by the queue. Making later calls wait
would leave them unsaved, and out of a cancel's reach. A tie in memory alone brings the half-paid list back after a restart.

**What is left:** if the unfinished payment gives up and its last attempt commits all the same, or the wallet restarts, the rest loses its place in line, and
can still be short.

## Test

`a_list_with_an_unfinished_payment_keeps_its_money_from_a_later_call` and `an_order_that_is_tied_to_another_is_not_paid_without_it`.
The first was seen to fail without the fix, and the second with the withdrawal left out.

## Cost

A mixed list saves its new orders once more. Other payments pay for two looks at an empty list.
