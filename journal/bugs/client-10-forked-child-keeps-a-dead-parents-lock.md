# A forked child kept its dead parent's lock

## Found by

A model that tested the clients.

## How it showed

After a Python app was killed, its wallet stayed in use for as long as a worker lived.

## Cause

An `flock` belongs to the open file, which a child shares.

## Fix

The descriptors that hold locks are in [one list](../../crates/wallet/store/src/store/lock.rs), and the Python package has each forked child close its parent's. A Rust program that forks calls `Store::drop_inherited_locks`.

## Tried and wrong guesses

Record locks are not inherited, but do not exclude the `flock` of an earlier release that has the same wallet open. `pthread_atfork` needs unsafe code.

## Test

`test_a_forked_child_does_not_keep_its_dead_parents_wallet` in [test_wallet.py](../../crates/wallet/ffi/tests/test_wallet.py) failed before the fix.

## Cost

One more descriptor for each open wallet.
