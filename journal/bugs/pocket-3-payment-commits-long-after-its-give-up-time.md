# pocket-3: a list, a dated request or a new try committed long after its give-up time

**Found by** a model that tested phone wallets and their links.

**How it showed.** With `--give-up 8` and the gateways down for 24 s, four kinds of order committed after 25 s.

**Cause.** Each way in took the time for itself, after its first waits for the network. Lists, proposals and payouts used `Prepared::default()`, which had no time, so theirs began again at each placing.

**Fix.** The scope that gives a call one time-out now also holds its start. `Prepared` has one constructor, which reads that, so a refund, a release, a rotation and a proposal are dated as a payment is. A payout gives its rows as earlier ones are paid: the first count from the start of the run, and later ones from the last receipt.

**Other options.** Passing the time as an argument would leave each nested call free to take it anew, which is how a keyless repeat came to be late.

**Test.** `wallets::ways_in::the_give_up_time_of_every_order_runs_while_it_waits_for_the_network`.

**Cost.** Two more readings of the system's clocks for each order. A call whose catching up outlasts the give-up time now fails.
