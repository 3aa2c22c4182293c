# assay-1: An old wallet's veto waits behind a payment that new provers refuse (open)

**Found by** a model that tested the fixes to the kernel and to keys, and the upgrade. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank** 2. It costs the account only if the owner does not come back before the delay ends. **0.5.0 has it:** no, the fix of policy-2 brought it. Seen on fa8aa0c0.

**Promise.** PO17; issue 52, "No honest account is locked out"; and docs/maintenance.md, "A wallet of 0.5.0 goes on working", whose two exceptions do not include this.

**Steps.**
1. On 0.5.0 the owner's key is in a `pay` role and, after it, in the `govern` role. She has a guardian.
2. The operator upgrades as the manual says. Her wallet stays at 0.5.0.
3. An heir starts a recovery. The script's delay is 70 s.
4. She pays 5. That exits with 3, and prints the warning that tells her to run `recover veto`.
5. She runs `recover veto` twice, within the delay.

**Expected** a veto. **Got** exit 3 both times, and the heir's `finish` commits. 2 of 2 runs. Without the payment, or without the upgrade, the veto commits.

**Extent.** Standard error does say "if this lasts, update the wallet". The block lasts until the payment gives up, 120 s by default. A veto given after that commits. A stuck claim, also under `serve`, does not block the veto. Until a veto commits, she can neither pay nor claim.

**Cause** (read). The new kernel clears the recovery for a governing key in any role (kernel/src/ruled/authority.rs), and the old wallet builds bytes that keep it. The prover answers `BAD_WITNESS`, the wallet keeps trying, and later orders wait in line. The journal knows the refusal, but says that `recover veto` "ends that state", which fails just when the owner has been told to veto.

**Suggested fix.** Let the kernel accept the old bytes too for a governing key's lesser role. Only that key's holder can choose them, so nobody else gains. Old wallets then keep policy-2, but can pay and veto. Otherwise name this case in the manual and in the refusal.
