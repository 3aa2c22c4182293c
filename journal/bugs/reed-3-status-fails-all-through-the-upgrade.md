# reed-3: `tally status` failed all through the upgrade if an officer had been revoked

**Found by** a model that tested the fixes of the notary and of the upgrade. The last fix of caveat-6 caused it.

**How it showed.** From the first step of the upgrade until the last, `tally status` said that a revoked officer's certificates still count. So the manual's rolling restart stopped at its first node.

**Cause.** The first step used to end those certificates. Now the last one does, since a gateway of 0.5.0 cannot pause its promises.

**Fix.** `status` fails on them only once 0.5.0 is shut out. Until then it already says that the upgrade is not finished.

**Test.** `a_revoked_officer_holds_up_no_rolling_upgrade`.

**Cost.** None.
