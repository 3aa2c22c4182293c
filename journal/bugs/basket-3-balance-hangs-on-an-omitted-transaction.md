# basket-3: `balance` never ended beside a gateway that left a transaction out

**Found by** a model that tested the clients and connectors, on real processes, with a proxy that edited one gateway's replies. 71001ba has it too.

**How it showed.** `balance --timeout 3` still ran after 60 s. It had asked that gateway 245 times, and the honest one never.

**Cause.** After the bad page the wallet reads the account again. That answer is sound, so it ended the spell of failures each time, in spite of [changes-2](changes-2-balance-hangs-on-answers-that-fail.md). And a failed check was not held against the gateway.

**Fix.** An answer is progress only once the walk through the account's transactions has passed the point at which it failed. After any answer that fails its check, the wallet rests the gateway that it tries first.

**Test.** `a_wallet_leaves_a_gateway_that_omits_a_transaction_and_gives_up_if_all_do` in [liars.rs](../../crates/cli/tests/end_to_end/wallets/liars.rs) hung without the fix. On the tester's script, `balance` now asks each gateway once and ends in 0.3 s.

**Cost.** If the bad answer came from a second choice, an honest gateway is rested first, for five minutes or until the others fail.
