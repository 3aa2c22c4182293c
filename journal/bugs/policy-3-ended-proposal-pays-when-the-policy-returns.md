# policy-3: A proposal that was ended pays when the earlier policy returns (open in part)

**Found by** a model that tested policies and tiers.

**How it showed.** A clerk was suspended, which ended a proposal, and the bill was proposed and paid anew. When the clerk was reinstated, the first `approve` paid it again.

**Cause.** An approval is bound to the hash of the policy, and equal terms have equal hashes.

**Fix.** A wallet [remembers](../succession.md) the chain clock at which the policy was last set. A proposal's signed expiry gives its age, and the wallet approves none that is older. So setting the same policy again now ends proposals too.

**Weighed.** `Policy` has no field for a serial. One could be hidden in the milliseconds of the recovery's delay, which every prover would then enforce, but a new fact gets a typed field. Refusing to set a policy that was in force in the last four days would keep the clerk out.

**Still open.** Provers do not know the policy's age. A member who holds enough approvals can use them with a changed wallet or one of 0.5.0, if the very same policy returns within four days. So can a file that 0.5.0 had already read that policy into. A count of policies needs a new version of ruled accounts.

**Test.** `a_proposal_stays_ended_when_its_policy_is_set_again` in [succession.rs](../../crates/wallet/machine/tests/machine/succession.rs). Beside it, `provers_refuse_an_ended_proposal_when_its_policy_is_set_again` is expected to fail.
