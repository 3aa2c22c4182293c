# A restored wallet called 1 a full payment of 900

## Found by

A model that tested the clients.

## How it showed

`watch` on a restored till printed `underpaid: false`.

## Cause

"Not known" was turned into `false`.

## Fix

`underpaid` is null where a payment has an id, and this file did not make that request.

## Test

`a_small_payment_under_a_requests_id_does_not_make_the_real_one_a_duplicate` in [books.rs](../../crates/cli/tests/end_to_end/wallets/books.rs) now checks the restored device too, and failed before the fix.

## Cost

The field can be null, in the schema and in the bindings.
