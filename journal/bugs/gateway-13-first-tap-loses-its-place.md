# When a queue moved, an account's first payment was put behind its second

## Found by

A model that tested the gateway and the pool.

## How it showed

A payment was accepted with a wait of 14 s and 29 s to its deadline. Its account then paid again, 28 s further back, and the dispatcher was killed. The first payment expired after 74 later ones had committed.

## Cause

The second was checked first, and the first was then placed behind it, as in [the long chain](gateway-11-chain-livelocks-the-pool.md).

## Fix

An account's places go by nonce. The first payment keeps its own, and only descendants ever make way.

## Tried and wrong guesses

Holding back second proofs, which ends the long chain's livelock, does nothing here: no proof is made twice.

## Test

`an_accounts_first_payment_keeps_its_place_when_it_moves_with_the_second` in [accounts.rs](../../crates/pool/dispatch/tests/machine/accounts.rs). It failed before the fix.

## Cost

That of the long chain's fix.
