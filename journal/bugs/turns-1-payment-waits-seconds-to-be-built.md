# turns-1: a payment waited over 3 s before it was even built

**Found by** a model that tested the state machines in the simulation.

**How it showed.** Seeds 102 and 106 failed on a payment with no receipt, and after other changes seed 21 did.

**Cause.** In seed 21, two devices of one account built the same claims twice, and one lost both races. The winner's transactions had done its work, so it wanted no turn.
The winner took that silence for a slow link and doubled its pause. A payment that was given 8 s later still waited for it.

**Fix.** An order waits for another device only if an order has been in that device's way. A race that was lost to a claim stops only claims. A device that pays without a break still makes way, from its next payment on.

**Test.** `turns::a_device_that_loses_to_claims_and_leaves_holds_up_no_payment`. The three seeds are in CI, though any change to a state machine changes what a seed does.

**Cost.** One payment may beat a slow phone's second try. A payment still waits if another device has lost to two earlier ones and then left: the winner cannot tell that from a slow link.
