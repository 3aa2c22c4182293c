# Steady reads starved a till

## Found by

A model that tested the apps and tills.

## How it showed

At 50 GETs a second and 50 ms from the gateways, none was answered, and the till neither paid nor claimed.

## Cause

Each caller began the one shared sync again, and nothing is built while the account is being read.

## Fix

A sync runs to its end. Callers who come meanwhile share the next.

## Tried and wrong guesses

Letting them join the one under way would answer with a state from before their call. A lent seed must still begin its sync at once, since the end of any sync forgets it.

## Test

`steady_readers_hold_up_neither_each_other_nor_a_payment` in [waits.rs](../../crates/cli/tests/end_to_end/wallets/waits.rs) failed before the fix.

## Cost

A caller may wait for two syncs. Under steady reads, a payment may wait one round trip for the account to be read.
