# walnut-4: one device's redo counts as a newer policy, so another device never removes its key again

**Found by** a model that tested the fixes to the kernel and to policies. This is its report. It is a bug of fe2ae320, which [was undone](caveat-2-lost-blocks-give-a-removed-key-its-power-back.md) and never released, so it has no test.

**Rank** 1. A gap in fe2ae320; 0.5.0 redoes nothing, so it is no regression. Seen on eb5e6ec3.

**Promise.** PO7, and known-issues (caveat-2): a removed key can spend only "until the owner's device is online". policies.md excepts "a newer policy", but here no person has set one.

**Steps.** The owner removes clerk ann on her phone, and then clerk bo on her laptop. Both are lost. The phone is online, and removes ann. The laptop is online, and does nothing. Bo empties the account.

**Cause (read).** `lost_safeguards` stops when `policy_set_ms` is later than the lost one's, and the phone's automatic `SetPolicy` sets that. By reading, a redone rotation or a `tier add` does the same.

**Suggested fix.** Mark redone policies (for example by their order's key), and do not take them, rotations or certificates for the owner's last word.

**Control.** The laptop is online first.
