# `cancel` missed another device's new try

## Found by

A model that tested the wallet on real processes.

## How it showed

`rent` had failed, and the phone's `--again` was unfinished. The tablet's `cancel rent` exited with 0 and made no transaction. The phone then paid.

## Cause

A void ends the tries before it, and `cancel` took it to end the key. It answered from the first void, whether the file had it already or the wallet read it
while cancelling.

## Fix

A cancel counts only a void that its own wallet built after it (`Pending::cancelled_after`). A key with no unfinished order gets a bare void, which the file
keeps as owed until it commits. A new try is dated on the chain clock when it is given, and passes over only older voids, so one that is still catching up is
stopped too. `failed` from a plain repeat does not cover a new try elsewhere, and the manual now says so.

## Tried and wrong guesses

- Voiding only when the file says `failed` misses a stale device that holds the order: it reads the old void and takes that for its own.
- Any void of the wallet's own is not enough either. One from a give-up may have committed, and been answered by a new try, while its receipt was on its way.
- A void for each plain repeat would kill another device's deliberate try.
- Dating a try with no allowance would fail one that is given just after another device's failure, since the newest header is always a little old. So a cancel
  and a try within 2 s of each other may take effect in either order.
- The new model's first two findings were its own: it lacked the rule that waits for an attempt at large, which matters again when a lost void commits a second
  time, and it dated tries by the ledger's length.

## Test

`a_cancel_stops_another_devices_new_try_also_if_it_was_saved_in_an_outage`, `a_new_try_that_is_still_catching_up_is_stopped_by_a_later_cancel`,
`a_cancel_that_reads_an_old_void_still_stops_the_new_try_that_followed_it` and `a_cancel_does_not_count_its_own_devices_earlier_void`. Each was seen to fail on
the code of 71001ba. `tests/rules/tries.rs` searches a model with new tries, offline answers and lost blocks, and catches eight planted breaks.

## Cost

Every `cancel` of an unpaid key takes a transaction, also a repeated one, and is `unknown` while the pool is down. The table `voided` has two more columns. A
payment's path is unchanged, but for one look-up in that table.
