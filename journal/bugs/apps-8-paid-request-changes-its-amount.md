# A paid request could be given another amount

## Found by

A model that tested the apps and tills.

## How it showed

A request for 250 was paid and not yet claimed. Its id was then used for 900, and the full payment read `underpaid`.

## Cause

The check saw only claimed payments.

## Fix

An id keeps its first amount. Requests that wait for the same write are checked against each other too.

## Tried and wrong guesses

Counting unclaimed notes as well is not enough: `request` works offline, and the first link can still be paid afterwards.

## Test

`a_request_keeps_its_amount_though_its_payment_is_unseen` in [books.rs](../../crates/cli/tests/end_to_end/wallets/books.rs) failed before the fix.

## Cost

A shop that changes an unpaid basket must give it a new id.
