# quarry-1: a payment was accepted after its deadline, as a stall ended

## Found by

A model that tested the cluster under stalls.

## How it showed

For 0.1 s after a stall of 12 s, payments that were 5 s past their deadlines heard `accepted`.

## Cause

The first blocks after a stall were closed before it. The gateway reckons the chain clock from the last block's arrival, so its reckoning fell back by the whole stall.

## Fix

Nothing is promised until the fifth block after a stall. At most three were closed before it.

## Tried and wrong guesses

A reckoning that never falls was suggested. The chain clock may rightly leave out up to 2 s at each election, so such a reckoning would drift ahead for good. It was not built.

## Test

`the_first_blocks_after_a_stall_bring_no_promise` in evidence.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)).

## Cost

Half a second more without `accepted` after a stall.
