# trail-15: approvals held for a payment that was made reclaimable on its way

**Found by** a model that tested the other testers' leads.

**How it showed.** A clerk who carried a proposal added a reclaim window to its text. The first approval still counted, the second approver saw no difference, and the clerk took the board's payment back.

**Cause.** Approvers sign each payment's address, amount and memo. The kernel let the note have any condition.

**Fix.** Under an approval, the kernel takes only final payments. Putting the condition into the subject would have changed what wallets of 0.5.0 sign, and no command, binding or HTTP call proposes any other kind.
A program that calls the Rust library can no longer have a hold or a reclaimable payment approved. [The next version of ruled accounts](../ruled-accounts-version-2.md) brings that back.

**Test.** `an_approved_payment_is_final`.
