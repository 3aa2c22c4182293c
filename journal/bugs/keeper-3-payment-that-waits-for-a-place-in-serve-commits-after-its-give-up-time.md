# keeper-3: a payment that waited for a place in `serve` committed long after its give-up time

**Found by** a model that tested the fixes to wallets and to a shop's books.

**How it showed.** With 100,000 payments under way in an outage, one more committed 20 s after its call, under `--give-up 5`.

**Cause.** Its time began only once it had a place. So did a hold's and a charge's.

**Fix.** All three wait for their places inside the call from whose start the time counts. A call in a pair also waited up to 6 s for a leader, and longer while it was passed on again. That counts too, and a follower tells its leader how long it was. It sends a length and no date, since the two clocks may differ. A leader of 0.5.0 ignores it.

**Test.** `wallets::ways_in::the_give_up_time_runs_while_an_order_waits_for_a_place_in_a_server`, and those of `wallets::pairs::waits`.

**Cost.** None.
