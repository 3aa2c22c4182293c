# teller-6: Repeating `tier add` restarted every role's daily count

**Found by** a model that tested the clients and connectors.

**How it showed.** A clerk with a `daily_amount` of 100 paid 100. The owner ran `tier add` again with the same certificate, and the clerk paid 100 more.

**Cause.** A certificate, a rotation and a repeat all set a policy, and the kernel started every Usage at 0 for any policy.

**Fix.** In [version 2](../ruled-accounts-version-2.md) a role that the new policy has unchanged keeps its Usage, wherever it stands.

**Weighed.** The design kept it if the name and limits stayed. But a thief who has used up a till's daily count would then keep the till's new key out until the next day.

**Tests.** `a_role_keeps_its_count_wherever_it_moves_and_one_that_changes_starts_again` and the random test beside it, in [upgraded.rs](../../crates/core/kernel/tests/ruled/upgraded.rs).
