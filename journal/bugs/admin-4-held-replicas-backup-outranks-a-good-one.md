# admin-4: a save of a held replica outranks and deletes the backup that has the payments

**Found by** a model that tested the operator's tools.

**How it showed.** Every disk was rolled back, and the replicas were held. A scheduled save 25 s later had a higher number than the good backup. It deleted that, or a restore took it instead.

**Cause.** Held replicas go on making empty blocks, and backups were ordered by height.

**Fix.** A backup that has the file `loss` is of a held replica. Its save deletes and overwrites no backup from before. A restore does not choose it over another by itself: it names both.

**Tried and wrong guesses.** Ranking it last loses payments too, if the snapshot is later than the good backup. Refusing the save takes away the operator's precaution.

**Test.** `the_empty_blocks_of_a_held_replica_outrank_no_backup`, which fails on the program before the fix.

**Cost.** Such a restore needs `--backup`.
