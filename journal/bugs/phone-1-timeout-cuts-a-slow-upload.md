# `--timeout` cut off a transaction that was still being sent

## Found by

A model that tested the wallet on slow links and with no signal, on real processes.

## How it showed

On an uplink of 9 kB/s, a payout or a claim of 1,000 stopped after 30 s and blamed the provers. Each repeat began the upload again, so it never ended. 71001ba paid in 34 s.

## Cause

It came from [the fix for time-outs](purse-1-time-outs-overrun.md), which counted the wait for a proof from the moment that the transaction was built.

## Fix

A gateway sends fillers while a long call comes in. [The wait for a proof](../../crates/wallet/store/src/shell/waiters/stall.rs) stands still while a filler is a link's last word. The tester's payout then took 38 s.

## Tried and wrong guesses

Weighed and left: an allowance by size would add up to 131 s on a fast link with the provers down. Starting the wait anew at each filler would never end it, if a large call is sent repeatedly.

## Test

`the_time_of_an_upload_is_not_held_against_the_pool`, in virtual time. It was seen to fail without the fix.

## Cost

None.
