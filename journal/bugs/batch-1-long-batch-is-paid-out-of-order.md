# A long batch was paid out of its order

## Found by

A model that tested the clients and connectors, as a lead.

## How it showed

Of a `POST /v1/batches` of 300 payments with money for 150, 23 of the second half were paid and as many of the first failed. A batch of 100 kept its order. The answers always stood in the right places.

## Cause

Each payment made its own way to the wallet, in several steps. We take the limit to be Tokio's, which lets a task do 128 things before it yields: the rest then came in the order in which they were woken.

## Fix

[`order_each`](../../crates/wallet/store/src/shell/orders.rs) gives the wallet the whole batch in one step. A repeat, a new try and a request that expires must first ask the network, and come when they have. Batches of up to 10,000 then kept their order, also 220 at once.

## Tried and wrong guesses

Weighed and left: holding the batch until every payment has asked. In an outage, one repeat would make the others wait two time-outs.

## Test

`a_long_batch_is_paid_in_its_order_while_the_money_lasts`. It was seen to fail without the fix.

## Cost

None. A payment over HTTP takes one step less.
