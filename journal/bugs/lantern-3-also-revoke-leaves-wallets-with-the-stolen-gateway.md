# lantern-3: `backup resume --also-revoke` of a stolen gateway tells no wallet, and `tally status` keeps failing (open)

**Found by** a model that tested the operator's tools. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank** 3. **Takes** a resume with the manual's `--also-revoke KEY`, for a gateway's key.

**Promise.** S8: each remedy stops its stolen key, and a gateway's thief can "stall wallets that it can divert, and read datagrams sent to it". S10: wallets learn the gateways from the network. docs/recovery.md gives `--also-revoke` as the way to bring back a lost revocation.

**Steps.** With two gateways, roll the machines back, leave gateway-1 stopped, and resume with `--also-revoke` and its key.

**Expected:** what `credential revoke` does. **Got:** the ledger revokes the key, but no charter retires the gateway or lists it as a former one. The new `client.json` still has its address. `tally status` exits 1, as it still waits for gateway-1. Nothing says what is left to do. A later `credential revoke gateway-1` mends all three.

It showed in 2 of 2 runs, and the control passed.

**Cause** (read). `resume_after_loss` orders a bare `Directive::Revoke`. It has neither the `Dismiss` that `revocations` adds (crates/ops/cluster/src/revoking.rs), nor the `announce_gateways` of crates/cli/src/credential.rs.

**Wrong guesses.** None.

**Fix.** In `finish_resume`, put each recorded key through `revoke_named`, and publish if one was a gateway's. Also give the option the checks of `check_unregistered`: by the code it takes an account's id or the issuer's key, and counts it among the "keys that stay revoked".
