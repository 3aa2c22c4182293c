# rescue-5: a replica that missed a removal makes an emptied one wait for the removed replicas, and nobody is served

**Found by** a model that tested backups and recovery.

**How it showed.** One of five replicas was down while two were removed, and another lost its disk. The empty one waited for the removed replicas, and nobody was served.

**Cause.** The voters were the union of those in every kept log, and the stale log named five.

**Fix.** Replicas report where their logs end. A voter is left out if the charter has dropped it, and only logs that another has passed still name it. A committed change is in the latest log of a kept majority, so no real voter is missed.

**Test.** `a_log_that_has_missed_a_removal_holds_up_no_empty_disk`.

**Cost.** Two fields in a poll.
