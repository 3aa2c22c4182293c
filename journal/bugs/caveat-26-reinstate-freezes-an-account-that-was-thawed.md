# caveat-26: `Reinstate` freezes an account again that a later lost order had thawed (open)

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** Two accounts were frozen under 0.4.0, and one was thawed after the upgrade. After a rollback to before the upgrade, a forced resume from an old copy, and the notary's return, both were frozen.

**Cause.** The upgrade puts all earlier controls in one amendment. The leader reinstates an amendment whole, since its signature covers the whole, and the ledger knows nothing of the lost thaw.

**Why it is open.** We weighed two fixes, and built neither.

- The leader could pass over an amendment of which a part was lifted. The other account would then be free to pay, which is worse.
- A new directive could name the changes to apply. Every replica, mirror, audit and independent checker must then know it, behind the least release, and that is too much change for the last days before a release.

The error is on the safe side, and has an alarm. `tally credential publish`, which that alarm asks for, orders the thaw again.

**Test.** The known issue's case.
