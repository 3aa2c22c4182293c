# trail-16: A guardian with a P-256 key can never recover the account

**Found by** a model that followed the other testers' leads.

**How it showed.** The policy committed, and `recover request` said that the account had no guardian.

**Cause.** A key box has slots only for Ed25519 keys, and `recover approve` takes only a phrase. Nothing held a policy to that.

**Fix.** A written policy with a P-256 key in a recovering role is refused. We refuse any such key, and not only too many: one that can never approve is no spare for a guardian who is lost.

**Test.** `a_guardian_who_could_never_approve_is_refused` in [policy.rs](../../crates/wallet/store/src/policy.rs).

**Cost.** An account that has such a guardian must drop that key with its next policy.
