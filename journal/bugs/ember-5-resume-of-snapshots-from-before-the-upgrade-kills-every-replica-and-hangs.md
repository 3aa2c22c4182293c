# ember-5: a resume of snapshots from before the upgrade stops every replica, and hangs

**Found by** a model that tested the fixes to the notary.

**How it showed.** Machines were rolled back to snapshots that ran release 0.5.0. The resume ordered the lost upgrade, every replica exited, and the command hung.

**Cause.** Its guard knew an older program only by a field that 0.4.0 lacks.

**Fix.** A replica's description of its disk names its release, and a resume refuses an earlier one before it changes anything.

**Test.** The tester's script. The suite has no replica of that release.

**Cost.** Replicas need the operator's release before a resume.
