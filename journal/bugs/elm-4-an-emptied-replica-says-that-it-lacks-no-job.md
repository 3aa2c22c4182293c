# elm-4: an emptied replica said that it lacked no job

**Found by** a model that emptied the replicas in turn by the manual's rule, before the release. Every stored job was lost.

**Cause.** `jobs_lacking` began at 0, and a job counts only at the second look after the replica has caught up.

**Fix.** It is -1 until two looks in a row have found the replica serving. `tally status` still does not wait for it.

**Test.** Only the script `once.py hasty` in `journal/testing-reservations`.
