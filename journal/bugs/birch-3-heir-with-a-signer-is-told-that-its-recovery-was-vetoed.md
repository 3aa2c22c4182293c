# birch-3: an heir whose device had a signer was told that it was vetoed

**Found by** a model that tested the clients and connectors.

**How it showed.** With `--signer`, `recover finish` said `vetoed` for a recovery that was pending and ready, and `recover start` blamed the wallet file. 0.5.0 has it.

**Cause.** Three places took a device's first own key for the heir, and a signer's key comes first.

**Fix.** The heir is the first key of the phrase, and a recovery is the device's own if any of its keys is the heir.

**Test.** `an_heir_whose_device_has_a_signer_inherits_with_its_phrase`, in [heirs.rs](../../crates/cli/tests/end_to_end/wallets/heirs.rs).
