# changes-2: `wallet balance` never ends if every answer fails its check

**Found by** the model that wrote the test of [served-2](served-2-drills-charter-ends-productions-gateways.md)'s way back.

**How it showed.** A wallet held a drill's keys, and so refused every header. `balance` with a time-out of 2 s was still running after ten minutes.

**Cause.** A reply ends a spell of failures, so that a long read can outlast a link that drops now and then. It did so before it was checked. Each refused answer thus began a new spell, and none lasted as long as the time-out.

**Fix.** [Only an answer that the wallet has accepted](../../crates/wallet/store/src/shell/exchange.rs) ends the spell.

**Test.** `a_wallet_that_took_a_drills_keys_comes_back_after_a_resume_and_a_charter` in [drills.rs](../../crates/cli/tests/end_to_end/wallets/drills.rs), which hung without it.

**Cost.** None.
