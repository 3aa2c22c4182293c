# A till's answers rest on facts

Four answers of 675d7b9a depended on what one wallet file happened to know. The tests are in [tills.rs](../crates/cli/tests/end_to_end/wallets/tills.rs).

## A request read `expired`, and then `paid` (till-1)

The last fix made the payer refuse, and blamed what was left on old payers. But any payer can leave the expiry out of the link. The ledger cannot refuse the money, and need not: a payment's block has a date, and the till already calls a request expired by a block's date.
So a payment in such a block is `late`, and settles nothing. Repeating the request with a later expiry would have turned it back into a good one, perhaps after its refund, so that is refused.

One way from `expired` to `paid` is left: a payment that came in time and was wrongly sealed shows only when its receipt is claimed.

## Two servers gave one id two amounts

A payment of 250 was in full on one, and underpaid on the other. They share only the ledger.

| Option | Verdict |
|---|---|
| Write each request to the ledger | A proof for each link, and no link while the pool is down |
| The claimer writes its terms into the claim's record | It works with old payers. But the wrong server may claim, and then all call an honest payer short. A third that knows no terms has nothing to write |
| Put a keyed hash of the terms into the link's id | Old payers echo it. But a repeated call has another expiry, so it would make a second id, and be paid twice |
| Put it into the link's memo | Old payers show it to their users |
| **A `stamp` in the link, which the payer sends back with the terms** | Built. Old payers ignore it |

It also lets a restored wallet judge requests that it never made. Three traps came up while building it:

- Two links of one request differ in their stamps, so the payer's repeat would have been `key_reused`. Payments are equal whatever their stamps.
- A stamp outranks the file's own terms, so a thief with an old key could have stamped a price of 1. Only the present generation's key is believed, and after a rotation the file's own terms count again.
- The first design let the second server say `paid`. Its caller asked for 500, and would have shipped for 250. It says `conflict`, and both list the same payment in the same words.

A payer of 0.4.0, or one who strips the stamp, is still judged by each file's own terms. A device of 0.4.0 shows the stamp as part of the memo.

## Another account's cursor was taken (shop-10)

[The last entry](bugs/shop-10-another-accounts-cursor.md) found no mark from which all devices could change to new numbers. A record now shows which release wrote it, and the account's first claim by this one is that mark.
From there on a cursor is the old number plus 44 bits of the account's id. Earlier payments keep theirs, and both forms are taken as input.

A change at a date, or at each file's migration, would have renumbered payments on a restored wallet. A second field beside `cursor` would have left every existing program as exposed as before.
A bare number from another account's device of 0.4.0 is still taken, since it cannot be told from the account's own.

## A frozen shop called itself healthy

No public read shows a freeze, so the wallet remembers the ledger's refusal until its next transaction. A timer was weighed and left: a wallet that has something to claim keeps trying, and so learns of the unfreeze, and one that has nothing left to try drops the state.
A shop that is frozen while nothing waits for it therefore looks healthy until its first payment arrives. That payment waits as a note. Knowing sooner needs the controls in a proved read.

## Beside the released program

On a network of 675d7b9a, its wallets took another account's cursor, and called one payment underpaid on one device and not on the other. This program did neither. The released wallet paid a stamped link.
A file that the released program had filled keeps bare cursors for the payments that it had read, also where a newer device claimed them. It takes that device's cursors all the same.

## A payment with no stamp, and then one with

A later check paid one request from a wallet of 675d7b9a, and again from a new one. The server that had not made the request could not judge the first, so it called the second the settling payment and flagged no duplicate.
A payment of unknown terms now settles a request if it meets the first stamp under that id. Its own `underpaid` and `late` stay null, since that stamp may be another link's.
