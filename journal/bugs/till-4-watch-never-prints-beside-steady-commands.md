# `watch` never printed beside steady commands on a slow link

## Found by

A model that tested the fixes to a shop's tools, on real processes.

## How it showed

With a sync of over 4.5 s and a `pay` every few seconds, `watch` printed nothing in a minute.

## Cause

The fix that made it [step aside in an outage](apps-4-watch-keeps-the-wallet-in-an-outage.md) ended a turn 4.5 s after it began, even while answers came. The next turn began the sync again.

## Fix

A [turn](../../crates/cli/src/wallet/watch.rs) gives up its sync only once the ledger has answered nothing for 3 s and three round trips. The bytes of a long reply count as answers while they come in, so one slow page does not end it either.

A link that holds a reply back for 8 s and then passes it on whole still ended each turn, since nothing at all came meanwhile. That differs from an outage: there no session opens, or the
gateway answers its pings. So once an open session has fallen silent, the turn waits up to 13 s, which outlasts the link's own patience. The case on real processes then printed in 3 runs of 3.

## Tried and wrong guesses

Doubling the time after each fruitless turn was weighed and left: in an outage it would soon keep `cancel` out again.

## Test

`watch_prints_on_a_slow_link_while_others_keep_wanting_the_wallet` and `watch_waits_for_a_page_that_is_coming_in_while_others_keep_wanting_the_wallet` in [merchants.rs](../../crates/cli/tests/end_to_end/wallets/merchants.rs). Each was seen to fail without its part of the fix.
So was `a_lull_outlasts_a_reply_that_comes_in_bursts`, in virtual time. The case on real processes, which passed now and then by chance, is now `watch_waits_for_a_page_that_comes_in_bursts_while_others_keep_wanting_the_wallet`, which failed without the fix too.

## Cost

Other commands wait for a slow sync, as in the last release. If a gateway falls silent during one, they wait up to 15 s instead of 5.
