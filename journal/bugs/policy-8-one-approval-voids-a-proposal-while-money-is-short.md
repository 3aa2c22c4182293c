# policy-8: one approval voided a proposal while money was short

**Found by** a model that tested policies and tiers.

**How it showed.** The first of two approvers got `failed` with `overdraft`. Her device could not have made the payment, and yet voided its key. A till's `pay` did the same.

**Cause.** The planner judged the funds before the kernel judged the policy, and an overdraft voids the key.

**Fix.** Before an order fails as an overdraft, the wallet drafts it with no notes. The kernel judges the policy before the balance, so a refusal there is the answer, and the key stays good.

**Weighed.** Counting the approvals in the wallet would have repeated the kernel's rules, and left the till's case.

**A trap.** A refusal takes the payout's later rows with it, and a later row may be an overdraft too. It must keep its refusal, or it would read `failed` with no void.

**Test.** `an_order_that_the_policy_forbids_keeps_its_key_though_the_money_is_short`, in [refused_roles.rs](../../crates/cli/tests/end_to_end/wallets/refused_roles.rs). It failed without the fix.

**Cost.** One draft for each overdraft of a ruled account.
