# trail-33: `tier add` said `committed` for a certificate that no longer counted

**Found by** a model that tested the other testers' leads.

**How it showed.** A merchant whose officer had been revoked added its certificate again. That committed, and the account stayed in the base tier.

**Cause.** The kernel checks a certificate only if it differs from the policy's. It must, or a lapsed one would stop every later change of policy.

**Fix.** The wallet reads the rulebook afresh before it adds a certificate, and refuses one that is not in force. A changed wallet that skips this gains nothing, since the certificate still does not count.

**Test.** `revoking_an_officer_ends_its_certificates`, in [tiers.rs](../../crates/cli/tests/end_to_end/wallets/tiers.rs), has this step. It failed without the fix.

**Cost.** `tier add` takes one more read.
