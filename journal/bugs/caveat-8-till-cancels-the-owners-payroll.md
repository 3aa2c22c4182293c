# caveat-8: a till that may pay nobody can cancel the owner's payroll (open)

**Found by** a model that tested the manual's caveats.

**How it shows.** Offline, an unchanged till gives and cancels payments under `may:1` to `may:3`. The owner's `payout --key may` is then told that those rows were cancelled, and `--again` is offered. No money moves wrongly.

**Cause.** Any role's transaction can void any key, and readers believe it whoever acted.

**No fix was built.** The only one that binds a changed wallet is for readers to ignore a void by a lesser role. Reading showed two ways in which that pays a cancelled key, which is worse than this bug:

- Wallets of 0.5.0 share accounts of version 1, and believe every void. One device would answer `cancelled` while another paid.
- A clerk's `cancel` promises that no device will pay the key. A clerk may withdraw its own proposal in that way, and the board's devices would no longer heed it.

A till's voids alone could be bound to refunds, captures and withdrawals, in version 2 only. A void names only a key, so it would have to carry the order's kind, or each reader keep two sets of dead keys.

**Test.** A case among [the known issues](../../docs/known-issues.md).
