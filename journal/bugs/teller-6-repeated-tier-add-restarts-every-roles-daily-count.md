# teller-6: Repeating `tier add` restarts every role's daily count (open)

**Found by** a model that tested the clients and connectors. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank** 3. **Takes** plain use: the manual's command, run twice.

**Promise.** PO18, that repeating a tier step does nothing twice; and PO1 and PO4, that a role keeps to its daily amount until a new day or a new policy.

**Steps.**
1. A clerk has `daily_amount` 100. The owner runs `tier add certificate`, as docs/tiers.md shows it, with no `--key`.
2. The clerk pays 100.
3. The owner runs the same command again. The clerk pays 100 more.

**Expected** `over_limit`, since no role, key or tier has changed. **Got** `committed`, and 200 sent in one day.

3 of 3 runs. The control does not repeat the command, and the second payment exits with 1.

**Cause** (read). `tier add` draws a random key (crates/cli/src/wallet/policy.rs), and `Governance::policy_after` (crates/wallet/machine/src/governance/mod.rs:39) gives a policy even if it equals the present one. The kernel starts every Usage at 0 for any policy that a transaction sets. By reading, a first `tier add`, a `rotate` and a keyless repeat of `policy set` do so too, and docs/tiers.md does not say that a certificate counts as a new policy.

**Wrong guesses.** A veto restarts no count, and `policy set` does not restart the tier's own daily cap.

**Fix.** Answer `tier add` of the certificate in force, and a keyless `policy set` of the policy in force, as a repeat with no transaction. Better, have the kernel keep the Usage when the roles' limits do not change.
