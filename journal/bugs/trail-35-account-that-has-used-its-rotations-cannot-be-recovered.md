# trail-35: an account that had used its 255 rotations could not be recovered

**Found by** a model that tested the other testers' leads.

**How it showed.** Every step of the recovery worked but the last, which said that rotating works at most 255 times.

**Cause.** The heir's last step was always a rotation, though the kernel asks only for a new policy.

**Fix.** With no generation left, the heir sets the same policy without rotating. The lost devices can then no longer spend, but they can still read.

**Weighed.** Keeping the last generation for an heir helps once, and not an account that has used it already.

**Test.** `an_heir_takes_an_account_that_has_used_all_its_rotations`, in [succession.rs](../../crates/wallet/machine/tests/machine/succession.rs).
