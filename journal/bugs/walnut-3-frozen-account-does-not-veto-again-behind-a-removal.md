# walnut-3: a frozen account does not veto again if a removal was lost too, and the vetoed heir takes it

**Found by** a model that tested the fixes to the kernel and to policies. This is its report. It is a bug of fe2ae320, which [was undone](caveat-2-lost-blocks-give-a-removed-key-its-power-back.md) and never released, so it has no test.

**Rank** 1. The two fixes c3668a4b and fe2ae320 miss each other. 0.5.0 redoes nothing, so it is no regression. Seen on eb5e6ec3.

**Promise.** PO17, and policies.md (Limits): a loss undoes a veto only "until a governing device that had seen it is next online. That device vetoes again". A frozen account can veto.

**Steps.** The owner vetoes and then removes the guardian, as the manual advises. Both are lost. The operator freezes the account. Her wallet runs `balance` and then `watch` for 15 s, and vetoes nothing. After the thaw the heir's `finish` commits, and it empties the account.

**Cause (read).** `lost_safeguards` lists `SetPolicy` before `Veto`, and `restore_a_safeguard` orders nothing while a governing order is unfinished. The freeze holds the policy up, so the veto is never ordered.

**Suggested fix.** Order the veto first, whatever else is unfinished.

**Control.** Only the veto is lost.
