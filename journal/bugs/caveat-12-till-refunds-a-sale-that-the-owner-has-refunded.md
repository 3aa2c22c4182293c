# caveat-12: A till's key refunded a sale that the owner had refunded

**Found by** a model that tested the manual's caveats.

**How it showed.** The owner refunded 700. A client with the till's key refunded it again, and the customer had 1,400.

**Cause.** Only a till's refund published the sale's stamp.

**Fix.** In [version 2](../ruled-accounts-version-2.md) any role can publish it, and the wallet does so until some part of the refund has committed. A key that may pay need not prove the sale, so its refunds need no proof from the ledger, and still share a transaction.
A till refunds no sale that was claimed before the move, since that may have been refunded with no stamp.

**The other order.** A stolen till could refund first and garble the annex, and the owner would then refund in full. `refund` now reads the stamp first, and refuses if it is spent and the history shows no part.

**Wrong guess.** The design had a first position for each till. That would also bar sales that are still unclaimed, which nobody can have refunded. The block of the claim is exact, and the till's proof shows it already.

**Tests.** `any_role_stamps_the_sale_that_it_refunds` and `a_till_refunds_no_sale_that_was_claimed_before_the_move` in [upgraded.rs](../../crates/core/kernel/tests/ruled/upgraded.rs), `an_owners_refunds_of_a_sale_publish_its_stamp_once_and_leave_the_till_none` for the wallet, and [stamps.rs](../../crates/cli/tests/end_to_end/wallets/stamps.rs).

**Cost.** One read and one nullifier for the first refund of a sale. Sales from before the move need a key that may pay.
