# reed-4: a move to another S3 server, in the restart of the upgrade, retires no notary

**Found by** a model that tested the fixes of the notary and of the upgrade. It is what the fix of cobalt-4 left on S3.

**How it showed.** Each replica got a snapshot, this release and a bucket of the same name on another server, all in one restart. After a rollback to the snapshots, 500 were paid twice.

**Cause.** 0.5.0 records a bucket without its server. This release takes such a record for the present server's, so it knows of no former place.

**Options, none built.** `set-store` could refuse another server until the upgrade is finished. That misses settings that are edited by hand or by Helm, and would trap a network whose store dies during its upgrade. It could instead write the former server into the replicas' settings, which 0.5.0 would have to read on the way back. There was no time to build and test either.

**Fix.** Servers now upgrade only from 0.6.0, which records the server at its first start. So a record without one shows that a step was left out, and the replica refuses to start on it and names that step. A restored backup still opens, since it retires no notary anyway. Data of 0.5.0 whose notary is a folder opens as before.

An alarm was the other choice. But the replica cannot name the place to retire, so only the operator could end it, and payments would be open to the rollback meanwhile.

**Test.** `data_of_release_5_is_refused_if_its_notary_may_have_been_on_another_server`. The script needed a move straight from 0.5.0, and is deleted.
