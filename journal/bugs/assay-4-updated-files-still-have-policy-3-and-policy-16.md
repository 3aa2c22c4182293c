# assay-4: Updated files of 0.5.0 still have policy-3 and policy-16 (open)

**Found by** a model that tested the fixes to the kernel and to keys, and the upgrade. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank** 1, as those two. **0.5.0 has it:** yes. Seen on fa8aa0c0. The journal admits both remainders, so they are not new. Neither is in docs/known-issues.md or in the steps of the upgrade.

**Promise.** PO11, PO17, and issue 52.

**Steps, policy-3.** Ann proposes 2,500. The owner removes the buyers' role and sets it again. Bo's wallet of 0.5.0 reads the account. Bo updates, and approves.
**Expected** "the policy has changed". **Got** `committed`, and the dealer has 2,500. It also pays if Bo does not update. Each showed in 2 of 2 runs, and the control is refused.

**Steps, policy-16** (`--heir`). The account has rotated once. A member of the board starts a recovery with 0.5.0, and is vetoed. She updates, and runs `recover finish`.
**Expected** `vetoed`. **Got** exit 0 and the kit, while the board is unchanged. 2 of 2 runs, and the control says `vetoed`.

**Cause** (read). `Succession::inferred` gives `policy_set_ms` 0, and takes any governing key of a rotated account for an heir who has finished. It does so even when the file shows that key's recovery as still pending.

**Suggested fix.** Infer no heir while `counters.recovery` names that key. For the rest, when a ruled file has no Succession, read the account's transactions once before its first `approve` or `recover finish`, as `join` does.
