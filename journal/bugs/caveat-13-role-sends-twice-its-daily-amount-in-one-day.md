# caveat-13: A role sent twice its daily amount within one day

**Found by** a model that tested the manual's caveats.

**How it showed.** An hour into day 1, a client with a clerk's key sent 100 as day 0, and then 100 as day 1.

**Cause.** A deadline could lie two hours past the day that the transaction named.

**Fix.** [Version 2](../ruled-accounts-version-2.md) has no grace. The wallet cuts each deadline at the day's end, and builds a transaction that misses it again.

**Weighed.** Checking only the reference would leave a gap of 60 blocks. Counting a transaction that spans midnight towards both days would refuse honest payments on the next.

**Tests.** `no_approval_outlives_its_policy_and_no_role_passes_its_amount_within_a_day` in [upgraded.rs](../../crates/core/kernel/tests/ruled/upgraded.rs), and `a_payment_at_midnight_commits_and_counts_towards_the_day_of_its_block` for the wallet.

**Cost.** A ruled payment whose wait crosses the day's end is proved twice, and its wallet cannot go offline before that.
