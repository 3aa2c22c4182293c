# up-1: on a slow machine, `tally up` asks a new network for a resume

**Found by** the test `the_provers_of_up_get_every_new_key`, on a crowded machine.

**How it showed.** `tally up` printed the command for a resume at a network's first start.

**Cause.** By reading, replicas that wait to begin raise an alarm that names a resume too. `up` took it for a loss, and stopped the start that would have begun the chain.

**Fix.** `up` looks for that alarm only once the network has begun.

**Test.** No test shows it reliably, since it takes a slow start.
