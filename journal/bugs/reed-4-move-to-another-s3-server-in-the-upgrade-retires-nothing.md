# reed-4: a move to another S3 server, in the restart of the upgrade, retires no notary

**Found by** a model that tested the fixes of the notary and of the upgrade. It is what the fix of cobalt-4 left on S3.

**How it showed.** Each replica got a snapshot, this release and a bucket of the same name on another server, all in one restart. After a rollback to the snapshots, 500 were paid twice.

**Cause.** 0.5.0 records a bucket without its server. This release takes such a record for the present server's, so it knows of no former place.

**Options, none built.** `set-store` could refuse another server until the upgrade is finished. That misses settings that are edited by hand or by Helm, and would trap a network whose store dies during its upgrade. It could instead write the former server into the replicas' settings, which 0.5.0 would have to read on the way back. There was no time to build and test either.

**Fix.** Servers now upgrade only from 0.6.0, which records the server at its first start, so no rolling upgrade meets such a record. If a replica does, it no longer guesses. It asks for the setting `former_endpoint`, and then knows the former place and retires it as in any move. A restored backup needs no setting, since it retires no notary that its record names.

| Considered | Why not |
|---|---|
| Refusing the data until 0.6.0 has run on it, which was built first | Whatever a release has stored must open with no older program |
| Serving with an alarm | The replica cannot name the place to retire, and payments would be open to the rollback meanwhile |

**Test.** `data_of_release_5_opens_once_its_notarys_server_is_named_and_retires_that`. The script needed a move straight from 0.5.0, and is deleted.
