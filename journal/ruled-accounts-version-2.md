# A second version of ruled accounts

## The problem

A prover rebuilds a ruled transaction and compares it byte for byte. So a change to Rules, to the record, or to what the kernel makes of an honest witness locks out wallets of 0.5.0. Several bugs needed such a change.
Each version that is released must be read for ever, so they share one. [The manual](../docs/ruled-accounts.md#version-2) has its bytes.

| Bug | What was missing | In version 2 |
|---|---|---|
| policy-3 | An approval named the policy's contents | It names a count of policies too |
| policy-15 | `owed` named no collector | A debt does, and is swept when the collector changes |
| caveat-12 | Only a till's refund had a stamp | Any role's has |
| caveat-13 | A deadline could lie two hours past its day | It cannot |
| teller-6 | Any new policy cleared Usage | A role that stays keeps its own |

Everything that is new stands after the bytes of version 1: in the hash, the witness, the record and the wallet's file. So one code path serves both, and the vectors of version 1 did not change.

## Who moves, and when

A device of 0.5.0 cannot read version 2, and no wallet can tell whether its account has such a device.

| Option | What it does |
|---|---|
| Move at the next transaction | One updated till would stop all of a shop's other devices |
| Move at the next policy | The owner who removes a thief would stop the tills, at the worst time |
| Only ever by command | Every new account would begin with five known bugs |
| Every first policy is of version 2 | What we built first. A tier then stopped a second device of 0.5.0 when the first one merely paid |
| **Chosen:** a first policy is of version 2 if its owner wrote it, or the account was never used. Others move by `policy upgrade` | No device that has been used stops unless its owner orders it |

The move sets a policy, so it takes the governing threshold, and approvers sign for the move itself. A stopped device loses nothing: we updated a clerk's file that had stopped in mid-payment, and the same key then paid once.

The wallet moves an account only once the least release is 6, which `GetGenesis` now names. Otherwise the operator could go back to provers that cannot serve it.

## Where the first design was wrong

- **"It ends porter-1's remainder."** It cannot. The move must believe a true `owed` below the bound, and a prepared one can have the same bytes. Writing all of it off would take honest fees.
- **The commitment's own domain** is needed for another reason. A debt names its collector, so rules of version 2 that were made up under an older prover would pay any sum to the forger.
  We first meant to grind the rules' hash until it is no sound key, which leaves AccountState alone. But release 0.1.0 took any bytes as a key, and its networks can still upgrade.
- **"Both kinds of Subject name the count."** An heir cannot read the account before the guardians approve, so a request for a recovery cannot name it. It is used once, and starts a delay that can be vetoed.
- **"Provers must refuse the tail until the least release has it."** That needs a new message from dispatchers, and guards only against a governing key that harms its own account.
- **A new sealing label.** A longer record stops 0.5.0 as well, and needs no second try at opening.
- **Conditions in a Subject** (trail-15) would be a feature, so approved payments are still final.

## Cost

The record has 17 more bytes, and 97 while there is a debt. Nothing more is hashed or signed on a payment's path than those bytes. A wallet reads the rulebook once before an ordered first policy.
