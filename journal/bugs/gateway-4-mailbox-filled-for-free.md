# Another's mailbox can be filled for free

**Partly fixed.** [A bond](../reclaim-bond.md) falls on reclaims of over 8 notes. What follows is from before it.

## Found by

A model that tested the gateway and the pool.

## How it shows

A payer sends 1,024 reclaimable notes of 1, takes them back in its next transaction, and repeats. They stay in the mailbox, and each of the payee's devices must fetch and open them.

## Cause

The only price of a note is its amount, and a reclaim gives that back.

## Why it stays

- A shortest reclaim window, which the finder suggested, makes a note cost something only if the payee can claim it meanwhile. The kernel does not check how a note is sealed (record-7), so the payer can seal it to another key and take it back after any window. It would also refuse the short windows that released wallets may ask for.
- Leaving spent notes out of a mailbox needs a replica that can match a nullifier to its note, which the protocol hides. A restore needs spent notes too.
- What is left is a charge that the payer never gets back. That is a fee, which changes every balance and the audit's sums, and so is a new version of the protocol.
- A limit on a payer's notes to one mailbox does not bind. Accounts cost nothing, and one unit of money passes through any number of them. A limit for the mailbox alone would let the payer shut out the payee's real payments.

So no fix is possible without a new feature. The ledger sees only an output's commitment, tag and sealed form, and the same transactions are an honest payroll whose payer takes it back. Any rule that refuses one refuses the other.

The operator can freeze the payer, whose account each such transaction names.

## Test

`test_the_money_that_fills_a_mailbox_does_not_come_back_at_once` passes. What is left is `test_a_few_junk_notes_cost_money` in [test_gateways.py](../../tests/known-issues/test_gateways.py), which is expected to fail.
