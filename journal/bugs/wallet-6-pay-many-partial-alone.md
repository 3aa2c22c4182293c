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

A second fix made the list known to the machine and the file (`machine/lists.rs`), for these cases:

| It was paid in part when | Now |
|---|---|
| It was resumed or built again after another device had spent the money, or voided or used one key | Nothing is built until the account holds all of the list's money. If that is short, or one order is stopped, all are withdrawn |
| Earlier orders filled a transaction, or a revocable note had to be claimed first, so that even two payments were split | A list of up to 1,024 always shares one transaction |
| Its give-up time fell between its transactions, which voided the rest for good | Once a part is paid the rest is only withdrawn. The call goes on while each give-up time sees progress, and then says `Unknown`. A repeat finishes it |

Refusing lists of over 1,024 would keep both promises, and break the documented use for payrolls. Going on unasked after a restart would pay, weeks
later, what the user may have paid another way.

**What is left, and why no fix is possible:** a longer list cannot be both whole and on time. The ledger commits each transaction by itself, and can stop
between two until the give-up time has passed. The rest is then late or unpaid.

## Test

`no_list_is_begun_while_one_of_its_payments_may_fail_alone`. It was seen to fail on the code of 71001ba.
Four tests in the machine's `lists.rs`, `a_list_that_is_resumed_is_checked_again` and `a_list_that_is_paid_in_part_is_not_failed_by_its_give_up_time` failed
with the list left unmarked. `a_long_list_is_paid_whole_or_not_at_all_by_its_give_up_time` is expected to fail.

## Cost

Such a mixed list may take two transactions. The rest of a list that is paid in part can commit after its give-up time, while its caller waits or
repeats it. A list claims the notes that it needs before its first payment, and leaves after SQLite's five syncs, where a short one needed one.
