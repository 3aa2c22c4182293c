# assay-2: An heir who has rotated as a member cannot recover the account (open)

**Found by** a model that tested the fixes to the kernel and to keys, and the upgrade. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank** 3. By reading, a new phrase and new approvals get round it, but no message says so. **0.5.0 has it:** yes, with another wrong answer. Seen on fa8aa0c0.

**Promise.** PO14 and PO15. The journal of policy-16 keeps an heir whom the policy names as "a use that works".

**Steps.**
1. Two partners govern, with a guardian. Ann joins, runs `rotate` once, and sets the threshold to 2.
2. Her partner loses phone and phrase. Ann runs `recover request` with her phrase, and the guardian approves.
3. She runs `recover start` with a new file.

**Expected** a pending recovery. **Got** exit 1, "the wallet file belongs to another account or network", about the file that this command has just made. 2 of 2 runs. Without her rotation, start and finish work.
0.5.0 answers "no recovery by this key is pending: it was vetoed or replaced", though nobody vetoed.

**Cause** (read). There are two, both in wallet/store/src/shell/recovery.rs.
- New in 1e286690: `Wallet::own_keys` leaves out replaced keys, and `claim_account` compares its first with the request's heir. That is always the phrase's first member key, which her rotation replaced.
- As in 0.5.0: `own_recovery` compares the heir with `own_key`, which is the rotated key that the policy names.

**Suggested fix.** Do not just let it through: `inherited_by` would make the replaced key the only governor, and a stolen device may hold it (trail-1). Refuse at `recover request`, or at least at `start`, with "a rotation has replaced this phrase's key: use `member new`".
