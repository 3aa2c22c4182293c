# outage-1: a payment that is accepted just as an outage begins can expire in it

**No design can remove this, so it is now a stated limit.**

## Found by

A model that wrote the gateway's tests, among which it stood as an expected failure.

## How it showed

The ledger stopped, and within the same second a payment with 16 s to live heard `accepted`. The outage lasted 17 s, and the payment expired.

## What could be fixed, and is

- Gateways promised for 20 s after their last block. They now stop once a block is overdue, and wait for the fifth block after a stall ([the rule](../accepted-on-evidence.md)).
- An accepted payment commits after any outage that ends in time. The pool proves on meanwhile, and [a gateway measures the outage](caveat-20-accepted-payment-is-dropped-by-a-reboot-of-seconds.md) if the replicas cannot.

## Why the rest cannot be

Suppose that a gateway says `accepted` at some moment, of a payment that has not committed. Take the run that is the same until then, and in which a majority of the replicas stops at that moment until after the deadline.
The gateway cannot tell the two apart, so it says `accepted` there too. In that run the payment can commit only after its deadline, and the payer's wallet relies on that never happening, when it gives up and pays again.
So a design has three choices:

| Choice | What it loses |
|---|---|
| Say `accepted` only of what has committed | The answer itself. A phone must stay for the whole queue |
| Let an accepted payment commit late | A phone whose answer was lost cannot know that it was accepted. It gives up, and the payment is made twice |
| Let it expire | Chosen. No money moves, and the wallet reports the failure when it is next online |

A shorter notice of the outage changes nothing: the argument holds for an outage that begins just *after* the answer.

## Test

`a_payment_that_is_accepted_as_an_outage_begins_commits_unless_its_deadline_comes_first`, in [quotes.rs](../../crates/gateway/machine/tests/rules/quotes.rs), holds both sides of the limit.

## Cost

None.
