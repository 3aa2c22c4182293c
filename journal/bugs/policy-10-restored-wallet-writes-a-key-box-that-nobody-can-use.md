# policy-10: A restored wallet writes a key box that nobody can use

**Found by** a model that tested policies and tiers.

**How it showed.** After two rotations, a long history and a restore, the next policy shut out every member and heir.

**Cause.** A restore reads the newest page first, and numbers generations as it meets them. A view key had only the numbers up to the current one, which was then 1.

**Fix.** A view key has every generation that the device holds, and ends with the current one. That shows no more than before about a lost rotation, whose sealing secret was in it already.

**Weighed.** Numbering by the chain's order would not mend the files that 0.5.0 has already restored.

**Tests.** `a_wallet_that_met_its_rotations_newest_first_writes_a_key_box_that_recovers_the_account` in [succession.rs](../../crates/wallet/machine/tests/machine/succession.rs).

**Marked accounts.** A box that 0.5.0 wrote lacks the secret, and no reader can make it. Setting the policy again from an updated wallet writes a sound one.
