# load-4: a phone that can prove is never sent away from a dead pool

**Found by** a model that recorded clients under load.

**How it showed.** With the provers down, a `Prove` with `own_proof_ms` of 2 s was sent again every 5 s, and never heard `POOL_FULL`.

**Cause.** Only the dispatcher compared that time with the wait, once, as it admitted the job. A pool that has just lost its provers quotes a short wait, and later calls only joined the job at its gateway.

**Fix.** The gateway compares each sender's time with the job's wait, and takes an overdue proof to need as long again. It answers `POOL_FULL` with `is_queued`, and the job keeps its place.

**Tried and wrong guesses.** Ending the job, as the dispatcher's refusal does, would take back another caller's `accepted`.

**Test.** `a_phone_that_can_prove_is_told_to_once_the_pool_is_that_late_and_its_job_goes_on` fails with the fix taken out. The case on real processes fails on 04ffbbc, and passes now.

**Cost.** None that was measured.
