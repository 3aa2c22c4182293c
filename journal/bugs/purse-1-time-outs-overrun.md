# Commands outlasted `--timeout` while the provers or the replicas were down

## Found by

A model that tested the fixes, as two leads: `pay --timeout 10` took 130 s with the only dispatcher shut out, and 33 s with a reclaimable payment.

## How it showed

On real processes, with `--timeout 10 --give-up 30`:

| Down | Command | Before | After |
|---|---|---|---|
| The provers | `pay`, `reclaim` | 40 to 41 s | 13 s |
| The replicas | Any, on a wallet with a reclaimable payment | 33 to 34 s | 13 s |

A dispatcher that was shut out before the command began gave `unknown` after 11 s, as it should. The reported 130 s are the usual give-up time and its time-out, as in the first row.

## Cause

A gateway goes on taking a transaction that nobody proves, so the only bound was the give-up time plus the time-out.

A wallet with a reclaimable payment asks for nullifiers. Any read that could have a long reply got 131 s more from the [pulse](../../crates/wallet/store/src/shell/pulse.rs), whether or not a byte came.

## Fix

Once a transaction is sent, callers [stop waiting](../../crates/wallet/store/src/shell/waiters/stall.rs) when none has committed for their time-out plus twice the longest quoted wait. The order goes on. That takes at least 13 s, and counts anew after the process was suspended.

The client counts the bytes of a reply that is coming in, and those are progress. Only a call that is itself large gets the extra time.

## Tried and wrong guesses

A third lead was that a failed key answers `repeat` once another key has paid its request. It does, and that stays: it is true, nothing commits under the key, and `failed` would invite `--again`, which pays the request twice. `a_failed_key_names_the_key_that_has_paid_its_request_since` holds it.

## Test

`the_time_out_holds_long_before_the_give_up_time_while_nothing_is_proved` in [waits.rs](../../crates/cli/tests/end_to_end/wallets/waits.rs) was seen to fail without the fix. `a_read_that_may_be_long_is_waited_for_only_while_its_reply_comes_in` holds the second rule in virtual time.

## Cost

A payment that the pool holds for the time-out beyond twice its quote ends as `unknown`, where it used to wait until its give-up time. A repeat is safe.
