# reed-5: removing the replicas that knew the store by another path raises a false alarm

**Found by** a model that tested the fixes of the notary and of the upgrade. It is open. The fix of cobalt-5 caused it, and stays, since that bug spent money twice.

**How it showed.** Some replicas reached a shared store by another path. Once they were removed, the others raised the alarm of a former notary. If they could reach that path, they retired its name in the live store.

**Cause.** A replica answers for each place that no member has used, since a move by adding and removing replicas leaves such places. It cannot tell one of them from another name of its own.

**Options, none built.** A replica could write a random object at its own place and look for it at the other. That needs the other to be in reach. There was no time to test it.

**Test.** Its script in `tests/known-issues` is expected to fail.
