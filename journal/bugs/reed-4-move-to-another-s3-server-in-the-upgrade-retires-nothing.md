# reed-4: a move to another S3 server, in the restart of the upgrade, retires no notary

**Found by** a model that tested the fixes of the notary and of the upgrade. It is open, and is what the fix of cobalt-4 left on S3.

**How it showed.** Each replica got a snapshot, this release and a bucket of the same name on another server, all in one restart. After a rollback to the snapshots, 500 were paid twice.

**Cause.** 0.5.0 records a bucket without its server. This release takes such a record for the present server's, so it knows of no former place.

**Options, none built.** `set-store` could refuse another server until the upgrade is finished. That misses settings that are edited by hand or by Helm, and would trap a network whose store dies during its upgrade. It could instead write the former server into the replicas' settings, which 0.5.0 would have to read on the way back. There was no time to build and test either.

**Test.** Its script in `tests/known-issues` is expected to fail. It needs 0.5.0, MinIO and `aws`.
