# A second `pay --no-wait` said `accepted` and never committed

## Found by

A model that tested the wallet.

## How it showed

A second `pay --no-wait` came just as the first reached a prover. Both said `accepted`, and in 5 of 18 tries only the first committed.

## Cause

A wallet saves its orders but not its attempts, so the second run sent a rival for the same nonce that held both orders. The older rival won, and nobody was there to build the second payment again.

## Fix

A wallet does not tell its user `accepted` while an earlier run's attempt may still take the nonce. The command stays until its own attempt commits, or until the earlier one has and the next is accepted on top of it. For the same reason it stays while an ancestor may miss its deadline.

Gateways also [withhold the word while a rival may win](client-2-accepted-payment-loses-to-its-own-claim.md), which covers a second device.

## Tried and wrong guesses

Saving the accepted attempt and building on it would let the second command leave at once. It would put signed witnesses into the wallet file and change its format, so it was not built.

## Test

`a_payment_is_not_called_accepted_while_an_earlier_runs_attempt_may_take_its_nonce` and `a_payment_is_not_called_accepted_if_the_one_below_it_may_miss_its_deadline` in [pool.rs](../../crates/wallet/machine/tests/machine/pool.rs). Both failed before the fix.

## Cost

A second `--no-wait` waits for as long as the first payment is queued.
