# ember-8: publish fails in the copy that made the lost charter

**Found by** a model that tested the fixes to the operator's tools.

**How it showed.** One copy of the folder replaced the issuer, the block was lost, and another copy resumed without the notary. The alarm asked for `publish`, which always failed in the first copy, while the old issuer minted.
The tester also saw `renew` hand the lost charter to a dispatcher.

**Cause.** A command demanded that the ledger hold its folder's newest charter before it came to the leap of the serials, which is what passes a lost one.

**Fix** (`charters.rs`). A charter below the leap does not stop the command. Until `publish` has run, the commands that hand out folders refuse, since each folder gets the newest charter.

**Tried and wrong guesses.** None.

**Test.** `the_copy_that_made_a_lost_charter_hands_it_to_nobody_and_can_publish` in [lost_orders.rs](../../crates/cli/tests/end_to_end/key_changes/lost_orders.rs).

**Cost.** One more read in those commands. While the ledger is down, `renew` cannot tell, and goes on.
