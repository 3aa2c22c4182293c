# storm-1: a claim that was sent again lost its hold

**Found by** a model that tested the core under load, on 04ffbbc.

**How it showed.** A claim and a payment built on it heard `accepted`. Over a second later the claim was sent again, and then another claim for its nonce.
That one did not yield, and the accepted payment ended `never`: 6 of 6 when the rival had its own proof, and 2 of 6 through the pool.

**Cause.** A repeat that extended a job's patience cleared its hold, to have it told anew. Only a payment took its hold again, and it did not look below itself while it had its own.

**Fix.** [The fix of record-2](record-2-accepted-payments-miss-their-deadline.md) had mended it before this find was read: such a repeat tells the hold again, with the grip that it had.
On 9d405d05 the script commits 6 of 6 in both modes.

**Test.** `a_claim_below_an_accepted_payment_keeps_its_hold_when_it_is_sent_again` in [rivals.rs](../../crates/gateway/machine/tests/rules/rivals.rs). It fails when a repeat clears the hold again.

**Cost.** None.
