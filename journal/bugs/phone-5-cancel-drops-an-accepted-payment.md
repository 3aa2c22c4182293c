# The cancel of another key dropped an accepted payment

## Found by

A model that tested the wallet on slow links and with no signal, on real processes.

## How it showed

`rent` needed a revocable note, and heard `accepted` from a busy pool. The same device cancelled another key and went offline. `rent` never committed, in 4 of 5 runs.

## Cause

The new process had to build `rent` again, and that waited for its note. So the void was built alone, took the accepted transaction's nonce, and the command ended.

## Fix

[No void goes ahead](../../crates/wallet/machine/src/machine/verdicts.rs) of a payment that has been sent and waits to be built again, or of the claim below it. It rides with that payment or after it, so a cancel returns only once the payment has ended.
The rows of payouts and lists hold up no void, as nobody leaves on their being accepted.

## Tried and wrong guesses

Our first fix only held the void back. A queued claim still made way for it, and was built again for the payment, without end. The quick seeds passed, and run 227 of the long search showed it.
With the claim left in place, all 4,000 runs and 3,000 restores passed.

Weighed and left: waiting for the payment after the void. A cancel that is interrupted would still have dropped it.

## Test

`a_void_does_not_overtake_a_payment_that_was_accepted_before_a_restart`. It was seen to fail without the fix, and its second case when only a lone void was held back.

## Cost

Such a cancel takes as long as the payment, and its own order has that much longer to commit first.
