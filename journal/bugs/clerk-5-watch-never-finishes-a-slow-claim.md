# watch never finished a claim on a slow link beside steady commands

## Found by

A model that tested the wallet and payrolls, on real processes.

## How it showed

With 600 waiting payments, a link of 30 kB/s and a `pay` every few seconds, `watch` printed nothing in 90 s. 71001ba does the same.

## Cause

The fix for [till-4](till-4-watch-never-prints-beside-steady-commands.md) kept the turn for the sync, and gave the claim 1.5 s. Each turn fetched the notes' paths anew.

## Fix

With notes waiting, [a turn](../../crates/cli/src/wallet/watch.rs) lasts until one claim commits, or nothing has moved for 1.5 s, or 30 s have passed. An upload counts as movement.

## Tried and wrong guesses

Tried and undone: no limit. With 600 payments at 8 kB/s, `watch` then printed after about 70 s, but another command failed after its minute. A claim that never gets through would keep out every command, a `cancel` too. So a claim that needs over 30 s on its link can still starve beside steady commands.

## Test

`watch_finishes_a_slow_claim_while_others_keep_wanting_the_wallet` in [merchants.rs](../../crates/cli/tests/end_to_end/wallets/merchants.rs). It was seen to fail without the fix. On a link twice as fast a claim slipped through within its minute, so it takes about 20 s.

What remains is `test_watch_finishes_a_very_slow_claim_beside_steady_commands`, which is expected to fail. At its 8 kB/s, two of four other commands also failed after their minute. At 10 kB/s the claim got through, and at 6 kB/s it had not in 150 s even with no other command.

## Cost

On a slow link other commands wait up to 30 s longer for the file.
