# lantern-1: after a rollback, a plain resume gives up payments that whole backups in the replicas' own store hold

**Found by** a model that tested the operator's tools.

**How it showed.** After a rollback to snapshots, a plain resume gave up five payments that a whole backup in the replicas' store held. Empty disks beside that store did the same.

**Cause.** A resume compared only the disks.

**Fix.** Before it stops anybody, a resume asks each replica for the newest backups in its store. It refuses if one is later than the kept disk and has another account root, and says how to restore it. `--give-up-backups` overrides that, and `--force` does not, though it passes a store that cannot be read.

**Options.** Heights alone would refuse for empty blocks too, which is after nearly every rollback of a quiet network. Having the replica restore by itself would be kinder, but a restore can take hours and needs a second copy's room, which the operator should choose.

**Test.** `a_resume_gives_up_no_payment_that_a_backup_in_the_store_holds`.

**Cost.** One listing and two small reads for each replica. A script that means to lose backed-up payments needs the new option.
