# tether-1: a payment on the slowest link moved twice its bytes (open)

**Found by** CI on 36994db9. In `paying_claiming_and_restoring_move_little_more_on_the_slowest_link_than_on_a_good_one`, a payment with UDP blocked moved 7,213 bytes, where 6,817 are allowed.

**How often.** Once in eight runs that day. Six of the others ran side by side, and moved 3,797 to 3,824.

**Cause.** Not traced, since the test keeps no logs. The excess is about one more session with the payment in it. So the wallet probably copied a late payment to its second gateway, which it may do when the ledger stalls on a busy machine.
The first suspect was the new rule that [a phone asks before it copies](../ask-before-copying.md), which counts a payment as late sooner. By the code it does not apply to a phone that knows UDP to be blocked.

**What to do.** The test is unchanged. Its bound leaves no room for one copy, so either the wallet should not copy on such a link, or the test should run in virtual time, where no stall comes by chance.
