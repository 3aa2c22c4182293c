# A child that was forked during a write could never load the wallet

## Found by

A model that tested the clients and connectors.

## How it showed

A Python app forked while its wallet paid. The child's first write waited 60 s and failed with "database is locked".

## Cause

SQLite keeps each file's locks in the process's memory. The child inherited one that no thread of its own would free.

## Fix

The bindings make a fork [wait until no connection is at work](../../crates/wallet/store/src/store/forks.rs). That covers SQLite's mutexes too.

## Tried and wrong guesses

Python's own hooks were weighed and left: other hooks run after them, and one that called the wallet would hang.

## Test

`test_a_child_that_is_forked_from_a_busy_wallet_can_load_it`. It was seen to fail without the fix.

## Cost

A fork waits for the wallet's current step. Each step costs three atomic operations.
