# policy-9: `rotate --signer` moves the HSM's power into the wallet's file

**Found by** a model that tested policies and tiers.

**How it showed.** A phone with a daily amount of 100 rotated with its HSM's signature, and could then pay 5,000 without it.

**Cause.** A rotation replaced the acting key, whoever held it.

**Fix.** It replaces the keys that the device's phrase gives, in every role, and no other.

**The same mistake elsewhere.** `self` in a policy was the first own key in the order of the roles, so with a signer it could be either. It is now the one that the file does not write out, and is refused if that leaves a doubt.

**Tests.** `a_rotation_that_a_signer_signs_replaces_the_files_key_and_keeps_the_signers` in [succession.rs](../../crates/wallet/machine/tests/machine/succession.rs), and `self_is_never_a_guess_between_a_signers_key_and_the_files`.

**Marked accounts.** Where 0.5.0 has dropped a signer's key, that key looks replaced, and [trail-1](trail-1-policy-set-behind-a-rotation-gives-the-stolen-key-the-account-back.md)'s check would keep it out for good. So the key of the signer in use may always return: give `policy set` the `--signer`.
