# Overdrafts made a batch's affordable payments give up

## Found by

A model that tested the clients and connectors.

## How it showed

Of 1,400 payments, every second one an overdraft, 226 of the others failed as `gave_up` on an idle network.

## Cause

Each overdraft cut a transaction short, and was called one only when that had committed.

## Fix

[A waiting payment fails at once](../../crates/wallet/machine/src/machine/plan.rs) if the account could not afford it even were all orders under way to fail.

## Test

`overdrafts_do_not_keep_the_payments_between_them_apart`. It was seen to fail without the fix.

## Cost

Such a payment no longer profits from money that arrives while it stands in the queue. Each plan looks at up to 1,024 waiting orders once more.
