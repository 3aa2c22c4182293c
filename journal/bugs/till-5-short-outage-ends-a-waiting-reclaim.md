# An outage of half the time-out ended a waiting reclaim

## Found by

A model that tested the fixes to a shop's tools, on real processes.

## How it showed

With a time-out of 30 s, the replicas were paused for 15 s. A reclaim that waited for its moment gave up, and so did a till's payment that was 4 s old.

## Cause

The fix for [replicas that are down](backup-12-wallet-ignores-timeout-while-the-ledger-waits.md) counted time in which the wallet had asked nothing. One probe that had no answer for 11 s then ended every wait.

## Fix

The [time-out runs](../../crates/wallet/store/src/shell/pulse.rs) from the first question that has no answer, be it a call or the probe. A subscription is owed none.

## Tried and wrong guesses

Giving every probe the whole time-out was weighed and left: `balance` would wait 49 s where 30 are promised.

## Test

`patience_runs_from_the_first_question_that_has_no_answer`, in the same file, in virtual time. It needs the new code's shape, so it was not run on the old, whose rule gives 30 s in all four of its cases.

## Cost

A reclaim that only waits hears of an outage up to 19 s after the time-out. Each call of an open wallet is noted in a map.
