# porter-1: any account could make money from nothing

**Found by** a model that tested the gateways, the pool and the kernel.

**How it showed.** On a network with tiers, an account with 1 unit "rotated its key" to the hash of Rules that it had made up. They owed 10^15 in fees, and held an unsigned certificate whose collector was a friend.
The honest pool proved its next claim, which swept 10^15 to the friend. Headers still gave a supply of 1,000,000. A new account whose first owner was the hash did the same.

**Cause.** A state's `owner` is either a key or the hash of Rules. The kernel believed any Rules that hashed to it, as if only the kernel could have put them there. But a plain account chose that field, and half of all hashes are sound keys.

## The fix

Nobody can prepare such a state any more:

- A plain rotation needs the new key's signature too, in a second kind of tail. Nobody can sign under a hash.
- A state of nonce 0 has no rules, whether it is new or funded at genesis.
- A proof names its kernel's release, and gateways refuse one below the least release. That shuts out devices as well as the pool's provers, once `tally upgrade --finish` has run.

A state that is already prepared gains its maker nothing. We went through each field of Rules. `day`, `sent`, `usage`, `recovery` and the roles give no more than a first policy does, which any plain account may take. That leaves two:

- A stored certificate is checked at each use, for its signature and its account. One that fails means the base tier.
- `owed` is believed only below [a bound](../../docs/ruled-accounts.md#the-bound-on-fees-owed) that the authority has signed. A larger one stays in the account and is not paid out.

**What remains.** A prepared state that owes less than the bound can equal an honest one byte for byte, so no kernel can tell them apart. Each such state can add less than the bound to the money, once: at most 999 with the default `sweep_at`.
[Version 2](../ruled-accounts-version-2.md) does not end that, since the move must believe a true sum of the same size.
It goes to a collector whom the operator or one of its officers named. Money that was forged before the upgrade is in ordinary notes and balances, and cannot be found.

## What we did not do

| Option | Why not |
|---|---|
| A hash domain of its own for ruled states | It locks out every ruled account, or carries the forged ones over |
| Make a rules hash never a sound key | Half of the honest states have one |
| Ask for the new key's signature only under tiers | A state could be prepared before the tiers come |
| Cut `owed` down to the bound | The first plan. It destroys true fees whenever an operator lowers `sweep_at`, on new networks too, and it pays 1,000 for a forged 10^15 where keeping it pays 0 |
| Let an officer's certificate raise the bound | A stolen officer with one prepared state could then make any sum |
| A new `Rule` for the highest earlier `sweep_at` | A wallet of 0.5.0 cannot read a rulebook with an unknown rule. It does pass over a second Tiers, so the rulebook keeps the earlier base tier |

## The same mistake elsewhere

We read every field of a witness for what vouches for it, and found no other. Balances are under commitments that only the kernel or genesis makes. Notes, their positions and their blocks' clocks come from paths to the reference.
Change is the only note that is free of fees, and the kernel lets only a consumed hold make it. A refund's sale is believed for its spent nullifier, and stamps and padding cannot pose as nullifiers or notes, since each has its own hash domain.
Two fields were not bound at all: see trail-15 and trail-24.

## Tests

`crates/core/kernel/tests/ruled/forged.rs` has each way in, each prepared field, and random changes of terms under which every true fee must arrive.
`lab/sim/tests/forgers.rs` runs forgers through a storm, and holds balances, notes and fees to the supply. `a_proof_by_the_older_kernel_counts_until_the_upgrade_is_finished` covers the proof's release.

## Cost

A transaction under a certificate checks one more signature, or up to three if its `sweep_at` is above the common bound. A wallet of 0.5.0 must be updated to rotate a plain account, or to pass the bound, and the prover's refusal tells it so.
After the upgrade its proofs on the device are refused, and it uses the pool. A prover of 0.5.0 cannot prove a newer wallet's rotation.
