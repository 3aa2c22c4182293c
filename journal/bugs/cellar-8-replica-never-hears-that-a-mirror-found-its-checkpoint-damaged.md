# cellar-8: a replica never heard that a mirror found its checkpoint damaged

A model that tested the ledger's files and mirrors found it, in 0.5.0.

**How it showed.** A mirror fetched a checkpoint with a flipped bit again and again, and the replica raised no alarm.

**Cause.** The mirror did call `DoubtCheckpoint`, but the replica let it make no call of the log's service other than `FetchCheckpoint`.

**Fix.** It may make both. A doubt only has the replica read its checkpoint through.

**Test.** `one_who_is_no_replica_may_fetch_and_doubt_a_checkpoint_and_nothing_else`.

**Cost.** A faulty mirror can keep a replica reading its checkpoint, as it already could by fetching it.
