# leap-1: a standby that puts a job back keeps its nonce held

**Found by** the simulation, once power cuts had changed its schedules. It has nothing to do with leaps, and 675d7b9a has the same code.

**How it showed.** A wallet's transaction that consumed a note and made none was answered `pending` for 80 s, until the run ended. Its other orders waited behind it.

**Cause.** A standby had taken up an accepted payment while its gateway was paused, and announced a hold on its nonce. When it put the job back, it had lent out its table of peers,
and so told an empty stand-in that the hold was over. The payment was later replaced, and claims for that nonce yielded to the hold for the hour that the payment had had to live.

**Fix.** Jobs are put back once the table has been returned.

**Test.** `a_standby_that_puts_a_job_back_holds_its_nonce_no_longer` in [rivals.rs](../../crates/gateway/machine/tests/rules/rivals.rs).
