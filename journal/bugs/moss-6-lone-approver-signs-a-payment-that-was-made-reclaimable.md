# moss-6: an approver who may pay alone signed a payment that was made reclaimable

**Found by** a model that tested the clients and ruled accounts. It is what the fix of [trail-15](trail-15-approvals-hold-for-a-proposal-that-was-made-reclaimable-on-its-way.md) left.

**How it showed.** A clerk added a reclaim window to a proposal's text. The owner saw no difference and approved it, and the clerk took the payment back into the account.

**Cause.** The kernel asks for a final payment only where several keys must agree. An owner who may pay alone needs no approval there, and the wallet paid the order as the text gave it.

**Fix.** A wallet neither makes nor approves a proposal with a window.

**Test.** `nobody_approves_a_payment_that_was_made_reclaimable_on_its_way`, which failed before the fix.

**Cost.** None.

**Left as it is.** A proposal's return address is not shown either. Changing it only tells the payee, or not, where to send a refund.
