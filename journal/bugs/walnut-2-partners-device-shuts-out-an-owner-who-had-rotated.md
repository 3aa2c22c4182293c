# walnut-2: after a loss, a partner's device shuts out an owner whom nobody had removed

**Found by** a model that tested the fixes to the kernel and to policies. This is its report. It is a bug of fe2ae320, which [was undone](caveat-2-lost-blocks-give-a-removed-key-its-power-back.md) and never released, so it has no test.

**Rank** 1: she loses her account, phrase and all, unless the partner puts her back. **New** in fe2ae320; 0.5.0 redoes nothing. Seen on eb5e6ec3.

**Promise.** wallet.md: a lost rotation is made again by its device, "and until then the old keys work". policies.md: `policy set` keeps governing keys, and a redo takes away only what the lost policy took. The journal's caveat-2 names this under Cost, but neither the manual nor known-issues does. It also contradicts the journal's "nothing that is done again gives anyone a power": the partner becomes the only governor.

**Steps.** Owner and partner each govern. She runs `rotate`, he joins again, and those blocks are lost. His device runs `balance` first. The policy is then only `partner`. Her device and a restore from her phrase get `forbidden`.

**Cause (read).** `Safeguards::narrowed` takes her old key for a removed one, as the lost policy has only her new key, and drops the emptied role.

**Suggested fix.** Do not count a key that a rotation replaced (`Safeguards::retired` has it) as removed. Her own device rotates it again.

**Control.** Her device is online first.
