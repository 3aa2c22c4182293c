# policy-3: A proposal that was ended paid when the earlier policy returned

**Found by** a model that tested policies and tiers.

**How it showed.** A clerk was suspended, which ended a proposal, and the bill was proposed and paid anew. When the clerk was reinstated, the first `approve` paid it again.

**Cause.** An approval was bound to the hash of the policy, and equal terms have equal hashes.

**First fix.** A wallet [remembers](../succession.md) the chain clock at which the policy was last set. A proposal's signed expiry gives its age, and the wallet approves none that is older. Provers did not know the policy's age, so a changed wallet got round that.

**Fix.** In [version 2](../ruled-accounts-version-2.md) the account counts its policies, and an approval names the count. Accounts of version 1 have only the first fix until they move.

**Weighed.** A serial could be hidden in the milliseconds of the recovery's delay, which every prover would then enforce, but a new fact gets a typed field. Refusing to set a policy that was in force in the last four days would keep the clerk out.

**Tests.** `provers_refuse_an_ended_proposal_when_its_policy_is_set_again` in [succession.rs](../../crates/wallet/machine/tests/machine/succession.rs), which was expected to fail until now, and `no_approval_outlives_its_policy_and_no_role_passes_its_amount_within_a_day` in [upgraded.rs](../../crates/core/kernel/tests/ruled/upgraded.rs).
