# A list was half paid beside a key that was failing

## Found by

A model that tested the wallet on real processes.

## How it showed

`goods` had run out of time offline. `pay_many([goods, delivery])` paid the delivery, in the transaction that voided the goods.

## Cause

A key counted as dead only once the file had it as failed. An address that nothing can be sealed to failed alone too.

## Fix

`shell/lists.rs` refuses a list with a stopped order or such an address. If a list mixes unfinished and new keys, the new ones are
[tied to the unfinished ones](purse-6-list-loses-its-money-between-rounds.md).

## Tried and wrong guesses

Treating stopped orders as dead is not enough, since a live one may have a second left.

**What is left:** a list that takes several transactions, as one of more than 1,024 payments does, is paid in part if its give-up time falls between them. The
ledger commits each by itself, so the rest could only be paid after its deadline, which another promise forbids. The file does not keep which orders form a list
either, so one that is resumed after a restart is not checked again.

## Test

`no_list_is_begun_while_one_of_its_payments_may_fail_alone`. It was seen to fail on the code of 71001ba.

## Cost

Such a mixed list may take two transactions.
