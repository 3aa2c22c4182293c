# ledger-13: a second `replace replica-N` passes the majority guard

**Found by** a model that followed up other tests' leads on the ledger.

**How it showed.** Two replacements within about 0.6 s shut out two replicas of three, and payments stopped until their files were copied.

**Cause.** The guard counted replicas that call themselves ready. One that has just been shut out does so until it misses its leader. Overlapping commands also both checked before either ordered.

**Fix.** The guard leaves out a replica whose certificate the charter has retired, and the commands take turns ([operator-12](operator-12-a-confirmed-key-change-is-undone.md)). Each alone leaves one of the two cases.

**Test.** `a_replica_that_was_just_shut_out_is_not_counted_on` fails on 71001ba.

**Cost.** None.
