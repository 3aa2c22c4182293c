# keeper-1: `payout --again` committed long after its give-up time

**Found by** a model that tested the fixes to wallets and to a shop's books.

**How it showed.** Behind a cancel that waited for the network, a payout with `--give-up 5` paid its rows after 22 s.

**Cause.** It began its give-up time only after that wait. A row that was withdrawn or voided also began it anew, as only a receipt should.

**Fix.** The time begins as the check does, and only a receipt renews it.

**Test.** `wallets::ways_in::the_give_up_time_of_every_order_runs_while_it_waits_for_the_network`, which had no payout behind a cancel.

**Cost.** None.
