# assay-1: An old wallet's veto waited behind a payment that new provers refused

**Found by** a model that tested the fixes to the kernel and to keys, and the upgrade. Our fix of policy-2 had brought it.

**How it showed.** An owner's key was in a `pay` role and in the governing one. During a recovery her wallet of 0.5.0 paid, which never committed. Her vetoes waited behind that payment, and the heir took the account.

**Cause.** The new kernel ended the recovery for a governing key in any role, and the old wallet built bytes that kept it.

**Fix.** In version 1 the kernel accepts both from a governing key in a lesser role. Only that key's holder can choose, so nobody else gains. A wallet of 0.5.0 keeps policy-2, as it always had, and warns of the recovery.

**Test.** `a_governing_key_pays_in_a_lesser_role_during_a_recovery_as_release_5_builds_it` in [upgraded.rs](../../crates/core/kernel/tests/ruled/upgraded.rs).

**Cost.** A prover builds a ruled transaction of version 1 twice if the first result does not match.
