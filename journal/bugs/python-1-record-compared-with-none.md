# Comparing a record with None raised AttributeError

## Found by

A model that tested the Python bindings.

## How it showed

`wallet.cancel(key) == None` raised AttributeError when the payment had won.

## Cause

UniFFI 0.33's template for a record's `__eq__` reads the other side's fields without looking at its type.

## Fix

The package puts a check of the type before each generated `__eq__` ([_equality.py](../../crates/wallet/ffi/python/tally_wallet/_equality.py)).

## Test

`test_a_record_is_compared_with_anything` in [test_wallet.py](../../crates/wallet/ffi/tests/test_wallet.py). With the check taken out of the installed wheel, it failed with that AttributeError.

## Cost

None.
