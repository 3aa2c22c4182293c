# elm-4: an emptied replica said that it lacked no job

**Found by** a model that emptied the replicas in turn by the manual's rule, before the release. Every stored job was lost.

**Cause.** `jobs_lacking` began at 0, and a job counts only at the second look after the replica has caught up.

**Fix.** It is -1 until two looks in a row have found the replica serving. A replica is also not ready until it lacks no job, or every peer has given what it has. So `tally status --wait` and rolling restarts wait for it.

It still votes meanwhile. Its vote protects the log and no job: a job is lost only when its last copy is emptied, and withholding a vote would not stop that.

**Test.** `a_reservation_and_its_job_outlive_the_loss_of_every_disk_in_turn` now demands the job at the moment that the replica is ready.
