# Saved backups held the sealed jobs of accepted payments

No release had it.

**Found by** the first run of `a_witness_reaches_only_the_job_store_and_only_gateways_and_replicas_get_it`, which looks for a witness's bytes in every file of a network.

**Cause.** We had checked that checkpoints and the object store name their files, and took backups to do the same. `tally backup save` copies the whole data folder but for a few names. A backup is kept for good, so a later theft of the pool's key would have opened those witnesses.

**Fix.** It leaves `jobs/` out. A resume that sets a disk aside in `replaced/` would have kept them too, and the replica now deletes them there.
