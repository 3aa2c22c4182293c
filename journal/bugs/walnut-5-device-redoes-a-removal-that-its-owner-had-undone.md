# walnut-5: a device redoes a removal that its owner had since undone

**Found by** a model that tested the fixes to the kernel and to policies. This is its report. It is a bug of fe2ae320, which [was undone](caveat-2-lost-blocks-give-a-removed-key-its-power-back.md) and never released, so it has no test.

**Rank** 3. **New** in fe2ae320; 0.5.0 redoes nothing. Seen on eb5e6ec3.

**Promise.** policies.md (Limits): a redo "does nothing that ... follows a newer policy". The journal accepts that taking power away is safe, but the key could be a till, a guardian or the paper key.

**Steps.** The owner removes a clerk on her phone, and puts him back on her laptop. Both are lost, so the chain has just the policy that she wants. The laptop is online, then the phone. The phone removes the clerk, and the laptop never puts him back.

**Cause (read).** The phone knows only the first lost policy. The laptop, which knows better, writes nothing since it has nothing to narrow.

**Suggested fix.** The laptop could set the present policy again as its last word. If the phone is first no device can know, so the manual should say this, and the command should name the keys that it has removed. Today a `policy show` that makes the redo prints the policy from before it.

**Control.** The phone reads the second policy before the loss.
