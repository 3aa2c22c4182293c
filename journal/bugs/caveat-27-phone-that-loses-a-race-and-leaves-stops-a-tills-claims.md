# caveat-27: one lost call from the owner's phone stopped a till's claims for 15 s

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** A phone whose view was 8 s old sent one payment and was killed. The till printed nothing for 15 s.

**Cause.** The winner of a race pauses for twice the age of the loser's view, which says nothing of whether the loser is still there.

**Fix.** That pause is now cut by a turn of the winner's every 2 s, until the loser has lost again with a view from after the first race. Then it is whole, as before.

**Other options.** One pause of 2 s [was tried](../taking-turns.md#wrong-guesses): the phone then had to catch up with a till at full speed. With a turn every 2 s it has one transaction to read where it had sixteen.
A lease that the loser renews needs a field in calls and bulletins, and this rule all the same for older wallets.

**Test.** `a_claim_from_before_a_leaders_pause_does_not_stop_a_successor_that_is_told_of_its_return`, whose last case demanded a stall of 100 to 130 blocks, and now allows 20.

**Cost.** A phone that needs a gap of over 2 s may need one more try. 

**What is left (open).** One that loses twice and then leaves still stops the claims for up to 15 s. A paused till makes no receipt, so it hears nothing, and a phone that has left looks like one on the slowest link.
A shorter pause starves that phone (record-11). Only the lease would tell them apart, and there was no time to build it. `a_device_that_loses_twice_and_leaves_holds_up_no_claim` is expected to fail.

## Payments no longer wait for a device that lost only to claims

**How it showed again.** Three changes that had nothing to do with wallets each made one of the simulation's fixed seeds fail (102, 106 and 2085), only by moving the draws. Each time a twin had lost two nonces,
had found its notes gone and had left, and the winner's next payment waited over 3 s for it. In seed 102 both losses were to claims.

**Fix.** A second loss now stops only the kind of work that caused it. If a claim won, claims stop, and payments keep their turn every 2 s. If the other device is still there, such a payment beats its third try,
and then payments stop too. A possible veto stops both at once, as before.

**Test.** `a_device_that_loses_twice_to_claims_and_leaves_holds_up_no_payment_for_over_two_seconds`. Its first two versions passed without the fix: after a pause the winner keeps the account for as long,
so the whole pause began only after their few payments had ended. It now pays 160 times, and fails without the fix.

**Cost.** Beside a till that both claims and pays without a break, a slow phone may need one more try.

**Still open.** Claims wait as above, and so do payments if the second loss was to a payment.
