# birch-5: after one refusal, a wallet said `declined` for a minute without asking its signer

**Found by** a model that tested the clients and connectors.

**How it showed.** An app's user declined a claim. A second `claim` 5 s later raised `declined`, and nobody was asked. A cancel waited in the same way.

**Cause.** A declined claim or void is not tried again for a minute, so that a wallet that claims by itself does not nag. A caller's own request did not lift that.

**Fix.** Every claim, reclaim or cancel that a caller asks for lifts it.

**Test.** `a_cancel_asks_the_signer_again_though_it_has_just_declined_a_void`, in [holds/ruled.rs](../../crates/wallet/machine/tests/machine/holds/ruled.rs).
