# keeper-7: `policy set` committed long after its give-up time

**Found by** a model that tested the fixes to wallets and to a shop's books.

**How it showed.** Given in an outage of 15 s with `--give-up 5`, it committed after 17 s.

**Cause.** It read the account's policy first, and its time began only afterwards. So did the API's and the bindings' calls that set or propose one.

**Fix.** Each is one call, from before that read.

**Test.** `wallets::ways_in::the_give_up_time_of_every_order_runs_while_it_waits_for_the_network`.

**Cost.** None.
