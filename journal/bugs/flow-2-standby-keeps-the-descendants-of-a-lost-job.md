# flow-2: a standby kept the descendants of a job that had lost

The simulation's storm of rivals found it, in about one seed of twelve beyond those that its test runs.

**How it showed.** Minutes after the storm, a gateway still had up to 75 dormant copies of jobs that could never commit. They took memory until their time was up.

**Cause.** A standby drops a loser's descendants when it sweeps the loser's own copy. That failed in two ways. If word of the loser's end had come first, its copy was gone,
and word of the descendants comes 3 s later and may be lost. And it looked only at the newest copy for each nonce, though a gateway that restarts sends them all again.

**Fix.** A copy that is ended while it may have a child gives up its witness, and stays until a sweep has judged it. Copies are indexed by nonce, all of them.
To drop the descendants at the word itself would be wrong, since a job also ends when it has committed through another gateway.

We took that for the whole cause, from reading the code. But 5 seeds of 48 still failed, and in each the chain clock had leapt. A copy's time is kept by the standby's own clock,
so a deadline that a leap had passed ended the job and not its copy. Once the clock has leapt, a sweep now reads each copy's deadline too.

**Test.** `a_standby_drops_a_chain_that_has_lost_though_it_never_hears_the_last_of_it` and `a_standby_drops_the_copies_whose_deadlines_the_chain_clock_has_leapt`.

**Cost.** The index of copies is a B-tree and no longer a hash table. In a network that has leapt, each copy is decoded once.
