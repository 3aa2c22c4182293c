# `claim` never stopped waiting while the provers were down

## Found by

A model that tested the wallet.

## How it showed

It still ran after 65 s, and kept the wallet from other commands.

## Cause

A gateway that holds a call is neither silent nor refusing, and only an order's caller had a last bound.

## Fix

A claim's caller has the same bound: the give-up time and the time-out, from the last note that was consumed, plus the longest wait that the pool has quoted. Looking up a receipt ends at the time-out too.

## Tried and wrong guesses

Taking each quote as progress would wait for ever on a dead pool that goes on quoting.

## Test

`a_claim_stops_waiting_while_nothing_is_proved` in [waits.rs](../../crates/cli/tests/end_to_end/wallets/waits.rs) failed before the fix.

## Cost

A claim that the pool holds for too long ends with an error. A repeat is safe. A [later fix](purse-1-time-outs-overrun.md) shortened the wait to the time-out.
