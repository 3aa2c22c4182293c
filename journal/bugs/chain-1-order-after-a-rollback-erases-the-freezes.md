# chain-1: a control that meets a rollback erases the folder's freezes

**Found by** a model that tested the fixes to the chain's history and the operator's commands.

**How it showed.** All replicas were rolled back to before a freeze. The next `tally control` noticed the loss and said so, but the resume left the account unfrozen.

**Cause.** Two fixes met. The folder [records the controls that it sees](operator-6-resume-forgets-confirmed-freezes.md), unless their serial is old, and it [checked for a loss](ledger-1-rollback-goes-unrecorded.md) only after an order.
The new control lifted the rolled-back ledger's serial, so the missing freeze was recorded as lifted.

**Fix.** The check comes before every order, and before the record is compared with a ledger at any other serial than its own. The second covers replicas that come up while the command is already trying.

**Test.** `a_control_that_meets_a_rollback_does_not_erase_the_earlier_ones`. The find's script showed the bug before the fix; the test itself was run without the fix only against 71001ba.

**Cost.** One more read of the tip for each order.
