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

## Not built: bare mints and redemptions that share a transaction

A record with no outputs has 219 bytes for orders, which is about ten keys with their amounts. More need outputs that pay nothing. And to a released device, each key would have to look like a void, which it would report as failed, or like a payment.
So they wait for a record that every device of the issuer reads. Until then the manual redeems each bank file as one sum.
