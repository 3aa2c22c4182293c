# pocket-1: a cancel that answered `unknown` never ended, and each command voided the key again

**Found by** a model that tested phone wallets and their links.

**How it showed.** After six runs of `balance`, 700 was still set aside. The seventh void ended another device's later try.

**Cause.** Only a void that is built after a cancel answers it, and the wallet told that by a count which began anew in each process. `balance` leaves before its void commits.

**Fix.** The file keeps the id of each attempt that carries a cancel, in the setting `sent cancels`, until its nonce is taken. That list replaces the count, so a void is judged alike in every run. A new cancel strikes its key from it.

**Other options.** Waiting for the void before a command exits survives no kill, and would hold `balance` up while the provers are down.

**Test.** `wallets::ways_in::a_cancel_is_finished_with_one_void_by_runs_that_leave_before_it_commits`.

**Cost.** A file of 0.5.0 with such a cancel makes one more void. So does a process that is killed between sending a void and its next write.
