# trail-28: saving a rolled-back replica that waits for a resume deletes older backups

**Found by** a model that tested the other testers' leads.

**How it showed.** Saving a rolled-back replica that waited for a resume deleted older backups.

**Cause.** Such a replica is still a plain member by its record, since the later disks may come back.

**Fix.** It leaves the file `behind-the-notary` in its data folder until it serves, and a save that copies that file deletes nothing.

**Not chosen.** A new stage in the record would make release 0.5.0 read that as damaged.

**Test.** `saving_a_replica_that_waits_behind_the_notary_deletes_no_backup`.

**Cost.** None.
