# rescue-4: dispatchers keep the lost chain's register after a resume, refuse new provers, and payments stop

**Found by** a model that tested backups and recovery.

**How it showed.** After a resume that lost orders, a running dispatcher refused every new prover.

**Cause.** It ordered the register's states by their count of amendments, which the loss took back.

**Fix.** It orders them by the chain first, and passes on only the rulebook of the newest.

**Test.** `a_dispatcher_that_runs_through_a_loss_of_orders_takes_a_new_prover`.

**Cost.** None.
