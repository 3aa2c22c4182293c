# assay-4: Updated files of 0.5.0 still had policy-3 and policy-16 (open in part)

**Found by** a model that tested the fixes to the kernel and to keys, and the upgrade.

**How it showed.** An approver whose file 0.5.0 had written paid a proposal that was ended, although he had updated. A vetoed member of a board was told by `recover finish` that she had the account.

**Cause.** Such a file has no Succession, and the one inferred from its keys knew no time for the policy, and took any governing key of a rotated account for an heir.

**Fix.** The first run after the update reads the file's orders, and saves a Succession. The newest order that set a policy gives its time. Nobody is an heir unless a rotation has followed the last start of a recovery.

**Weighed.** Taking the time of the update for the policy's would end every proposal that is under way.

**Still open.** A wallet that is not updated pays such a proposal, and so does a changed one. Only [version 2](../ruled-accounts-version-2.md) stops them, and it cannot come by itself, since it stops every device of 0.5.0. The owner must run `policy upgrade`.

**Tests.** [succession.rs](../../crates/wallet/store/tests/succession.rs), on two files that 0.5.0 wrote.
