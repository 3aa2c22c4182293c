# Top-ups

## The problem

A top-up was a mint and then a payment, under two keys. A mint took a transaction of its own and waited for all before it, so an issuer made 3.5 a second. A crash between the two left money minted and not paid.

## Options

The kernel lets one transaction mint and pay. What binds is the record: 0.5.0 and 0.6.0 stop at a kind of order that they do not know, and take each mint in a record for the transaction's whole sum.

| Option | Verdict |
|---|---|
| The server mints a float, and pays from it | The supply is then not the deposits |
| A new kind of order in the record | It would shut out the issuer's other devices until they are updated |
| A mint in the record for each key | A released device would count the sum once for each |
| **Payments, after one mint under a made-up key** | Built. The record has only kinds that those releases know. A device of 0.6.0 printed the right statement after four, and called a payment under one of their keys a repeat |

A top-up has a form of its own only until it commits. A repeat tells it from a plain payment by its transaction's mint. Top-ups need no money, so they pass other orders, and a payment among them cuts no transaction short.
A mint now waits for those before it only if together they could overflow the supply.

## Measured

`back_end TALLY top-ups --seconds 5`: 2,000 a second, each its own HTTP call, with the gateways 70 ms away, on 32 quiet cores. One in a hundred is repeated.

| Run | Transactions for 10,000 | p50 / p99, ms | The server's CPU for each, µs |
|---|---|---|---|
| 1 | 39 | 435 / 546 | 412 |
| 2 | 37 | 433 / 543 | 409 |
| 3 | 37 | 428 / 539 | 422 |

The limit is about 340 ms: a round trip, a proof and half a block. In each run the supply grew by just the deposits.

## Bare mints and redemptions

Each took a transaction, and the pacing of a chain allows about ten of those a second. Two things stood in the way of sharing. A record with no outputs has 219 bytes for orders. And the issuer's devices of 0.5.0 and 0.6.0 must go on reading its records, and must never carry out one of those keys again.

| Option | Verdict |
|---|---|
| A new kind of order, behind a switch | It shuts out those devices, and 219 bytes hold only five to twelve keys |
| A mint in the record for each key | They would count the sum for each. Their statement would be refused as damaged after mints, and would invent income after redemptions |
| Each key as a void, and the amounts in an extension | They would call a mint failed that was made, and `again` would make it twice |
| Outputs that pay nothing | This was my first plan. The kernel refuses a note of 0 |
| A mint as a top-up of the issuer itself | It needs no trick, but redemptions have nothing like it |
| **The sum under a made-up key, and under each key a payment of 1 to the issuer, with the amount in its memo** | Built. Each output brings the room for its key, so 1,024 share a transaction |

It costs a note for each order, and a bulk claim for each block. Fewer than four waiting orders go singly as before, so a person at the command line never sees a stand-in.
An issuer with a policy does not share, since its limits would count the stand-ins, and an approval is for one order.

**The trap.** An overdraft is judged by the money that the account had when the order was given. Stand-ins take money out after that, so the last redemption of a balance would have failed for want of units that were on their way back.
The mailbox is now read again after any transaction that has lent some. A test redeems and pays a balance down to 0.

A device of 0.6.0 read two such transactions on a live network. It had the right balance, its statement added up, it refused one of their keys as `key_reused`, and it minted under a key of its own.
