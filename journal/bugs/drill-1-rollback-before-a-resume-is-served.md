# drill-1: a rollback to before a resume is served while the leader waits for the date

**Found by** a model that tested restores and resumes.

**How it showed.** The replicas were put back to before a resume, on restarted machines. Gateways that had seen the later chain served the old one, and `backup resume` said that no replica was waiting.

**Cause.** The floor of [revive-1](revive-1-rollback-served-during-the-wait-for-the-date.md) covered only blocks of the replica's own chain. A later chain's was judged at the first new block, and only while its gateway's call lasted.

**Fix.** The replica keeps that block until it can judge it. If its tip is older than that chain's resume and it has seen no new block, it serves nobody meanwhile.

**Tried and wrong guesses.** The shown block's height cannot be the floor. It may be a drill's, and far above production's.

**Test.** `replicas_that_wait_for_the_date_serve_no_tip_from_before_a_resume_that_they_were_shown` fails without the fix.

**Cost.** A drill's stray gateway can keep restarted replicas from answering reads until their first new block.
