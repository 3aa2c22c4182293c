# rescue-9: `backup resume --force` cannot go on while the notary's store is full

**Found by** a model that tested backups and recovery.

**How it showed.** With a store that answered reads and refused writes, every forced resume failed, and left the replicas stopped.

**Cause.** `--force` excused only a failed read.

**Fix.** It also excuses a claim that cannot be written. A rival's claim has another status code, and still stops it.

**Test.** `a_forced_resume_passes_a_notary_that_takes_no_claim`.

**Cost.** None.
