# rescue-13: a drill from the running replicas' store fails if its restores outlast seven backups

**Found by** a model that tested backups and recovery.

**How it showed.** A drill from the live store failed, since its backup was pruned before the last replica had been restored.

**Cause.** It fetched the backup once to learn its register, and again for each replica.

**Fix.** The first fetch, which may still go on to a newer backup, keeps its pieces, and the restores read those.

**Test.** `a_backup_whose_pieces_are_kept_is_fetched_again_after_its_deletion`.

**Cost.** Room for one more copy of the backup's files in `TMPDIR`.
