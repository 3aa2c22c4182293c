# walnut-1: a stale redo overwrites the owner's newer policy, and gives a removed key its power back

**Found by** a model that tested the fixes to the kernel and to policies. This is its report. It is a bug of fe2ae320, which [was undone](caveat-2-lost-blocks-give-a-removed-key-its-power-back.md) and never released, so it has no test.

**Rank** 1. **New** in fe2ae320; 0.5.0 redoes nothing. Seen on eb5e6ec3, with unchanged wallets.

**Promise.** PO7: a removed key has no power. policies.md (Limits): the device "adds no key, and does nothing that ... follows a newer policy".

**Steps.** The policy has clerks ann and bo. The phone removes ann, and that block is lost. The phone runs `balance` while the account is frozen. After the thaw the owner removes both clerks on her laptop, which commits. The phone runs `balance` again. The policy now has bo again, and bo empties the account.

**Cause (read).** `restore_a_safeguard` (store/src/shell/safeguards.rs) saves an ordinary `SetPolicy(terms)` order with the whole narrowed policy. "No policy has been set since" is checked only when it is ordered. The saved order is later built on whatever state the account has, until its give-up time (120 s by default). By reading, anything that leaves it unfinished or makes it lose the nonce would do (Ctrl-C, a pool that is down, a race with the laptop); only the freeze showed it. One try with the provers down and one plain race did not.

**Suggested fix.** Bind the order to the policy that it narrows, or work the terms out when the transaction is built. A saved redone `Veto` has the same shape.

**Control.** The phone is offline during the freeze.
