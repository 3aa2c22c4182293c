# A second version of ruled accounts

This is a design. None of it is built, and it has no measurements.

## The problem

A prover rebuilds a ruled transaction and compares it byte for byte. So a change to Rules, to the record, or to what the kernel makes of an honest witness locks out wallets of 0.5.0. Several bugs need such a change.
Each version that is released must be read for ever, so they should share one.

| Bug | What is missing | In version 2 |
|---|---|---|
| policy-3 | An approval names the policy's contents, so setting an earlier policy again revives it | Counters gain `policies u32`, which each new policy raises. Both kinds of Subject name it |
| trail-15 | A Subject names no condition, so approved payments must be final | A Spending has the condition's kind, a hold's length or a window's bounds, and whether there is a return address |
| policy-15 | `owed` names no collector | Counters keep the collector beside it. The first transaction under another collector, or none, sweeps to the old one |
| caveat-12 | Only a till's refund has a stamp | Any role may show a refund. A till's Role has `first_position`, below which it refunds nothing |
| A certificate or rotation restarts each role's day | Any new policy clears Usage | A role whose name and limits stay keeps its Usage |
| porter-1's remainder | A made-up `owed` below the bound looks true | A state has a commitment domain of its own, which only the kernel enters. It needs no bound, and checks a certificate once |

## The move

A witness's tail gets the byte 3. Its `rules` may be of either version, and the transaction leaves version 2. Only a transaction that sets a policy may move an account, so a stolen till cannot lock the owner's older wallet out.
The move checks the certificate, and sweeps a believed `owed`. It keeps a doubted one in a field of its own. The account's id, address, balance and notes stay, and the ledger sees no difference.

The record gets a new sealing label. A device of 0.5.0 then stops with `locked_out`, so the wallet must ask before it moves an account that has other devices. Pending proposals end, as at any new policy.

Provers must refuse the tail until the least release has it. Otherwise an account could move, and then find no prover after the operator has gone back. A kernel does not see the least release today, so dispatchers must pass it on beside the rulebook.

## What needs no new version

- **caveat-13**, the two hours of grace after midnight. The kernel need only refuse more: a transaction whose reference is already past the day that it names. But a payment that was accepted just before midnight would then fail, so wallets must first cut their deadlines at the day's end, and those of 0.5.0 never will. It should be a rule of version 2 for that reason alone.
- **Most of caveat-12.** Honest wallets of 0.5.0 show a refund only as a till, so the kernel could stamp one for any role. But an older prover would then refuse a newer owner's refund, and earlier refunds stay unstamped.

## What this cannot mend

**caveat-1**, a recovery that ripens while its account is frozen. The kernel cannot see a freeze, and the ledger cannot see a veto. No field of the account helps, since a frozen account writes none.
Publishing each thaw in the rulebook needs a new Rule, which no wallet of 0.5.0 can read. The better way is to pass thaws to provers beside the rulebook, and to have gateways refuse a device's own proof for an account that was thawed lately.

## Options that we put aside

| Option | Why not |
|---|---|
| One small version for each bug | Each adds a format that is read for ever, and another step for owners |
| Move every account at its next transaction | One updated till would lock out all of a shop's other devices |
| Build it in a hurry, with the first fixes | It touches the wallet's file, its record, proposals and kits. A mistake there locks money away, which is worse than any of these bugs |
