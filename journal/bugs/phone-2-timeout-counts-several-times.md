# With no signal, some commands waited two or three time-outs

## Found by

A model that tested the wallet on slow links and with no signal, on real processes.

## How it showed

With `--timeout 15`, `pay LINK --again` took 47 s. `pay --key K --again`, `refund --again` and a misspelt key took 31 s. The answers were right.

## Cause

Each step of a call had its own patience, and a catch-up that failed went on to the next step.

## Fix

[The steps of one call](../../crates/wallet/store/src/shell/call.rs) share what the first has found. Later ones do what they can offline, such as saving the order, and answer at once. The first two commands then took 15.6 s.

## Tried and wrong guesses

Weighed and left: remembering the outage in the wallet would also cut short the next caller of `serve`. Refusing before the order is saved would keep an open app from paying when its signal returns.

## Test

`a_new_try_with_no_network_waits_once_and_stays_in_the_wallet`. It was seen to fail without the fix.

## Cost

A signal that returns after the first time-out no longer gives that call its receipt. A repeat does.
