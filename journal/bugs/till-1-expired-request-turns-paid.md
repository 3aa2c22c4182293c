# A request read `expired`, and then `paid`

## Found by

A model that tested the fixes to a shop's tools, on real processes.

## How it showed

A till said `expired`. A phone whose date was 2 s behind then paid the request.

## Cause

The till goes by a block's date. The payer [allowed for a slow date](merchant-18-slow-clock-pays-expired-request.md) only from 3 s up, and rounded the lag down.

## Fix

[Any lag counts](../../crates/wallet/store/src/shell/expiry.rs), rounded up to a second. A payer who has seen a block past the expiry no longer pays.

## Tried and wrong guesses

A margin at the till was weighed and left: no margin covers a payer of an older release, whose date may be behind by any amount. Nor can the till refuse the money: the ledger knows no requests, and a plain payment is final once it commits. It reports such a payment like any other.

## Test

`any_lag_moves_an_expiry_by_at_least_as_much`, in the same file. It replaces a test which asserted that a lag of 1 s is ignored. It was not run on the old code.

`a_request_that_reads_expired_is_not_paid_by_a_payer_that_misses_the_expiry` in [books.rs](../../crates/cli/tests/end_to_end/wallets/books.rs) is expected to fail. The tests have no program of 71001ba, so its payer is given a link with no expiry, and sends the same payment.

## Cost

A device whose date is behind stops paying up to a second early.
