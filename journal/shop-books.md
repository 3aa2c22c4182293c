# Closed periods, payers, withdrawals and controls

Each of these was missing when the product was tried as a big merchant would use it. The tests are in [offices.rs](../crates/cli/tests/end_to_end/wallets/offices.rs).

## A shop learns of a freeze

[Before](true-tills.md#a-frozen-shop-called-itself-healthy), it learnt only from a refusal. `GetAccount` now says whether the account is frozen or lacks a permit, so every sync learns it for nothing, and `serve` asks every 750 ms.
A call of its own would have been refused by older servers as `UNAVAILABLE`, which sends a client round the gateways. The answer has no proof. A lying gateway can make a shop refuse requests, which a false refusal could do already.

## Who paid

| Option | Verdict |
|---|---|
| The return address | The payer writes it, so it can name anybody |
| The replica lists each note's maker | Nothing would prove it, and every note in every page would pay 32 bytes |
| Each note comes with its transaction | True, but a payroll's has half a megabyte |
| **Read the transaction on demand** | Built. The return address says where to look, and the block decides if that fails or if one block has many of the shop's payments |

At a country's peak a block has megabytes, so the caller must ask for payers.

## Withdrawing a request

The ledger knows no requests, so a withdrawal is a date in the wallet's file, and works as an expiry does. It is the date of a block up to which two gateways have listed the mailbox. A position would have been simpler, but a loss of blocks uses positions again.

## Closing a period

Copying the period into a second SQLite file was weighed and left. The statement already has every fact, every accountant can read it, and the ledger can give the rest back.

Deleting rows is easy, and the work was in the answers that rested on them:

| Rested on the rows | What keeps it right |
|---|---|
| A key pays once | Orders stay |
| A second payment of a link is a duplicate | The id and the settling payment stay |
| An underpaid request can still be settled | Only a request with one payment, which settled it, is moved |
| The check for hidden notes | It would have taken every closed note for a hidden one after a rotation, and counted it as unclaimed money. It starts past them |
| `claim --receipt` says "claimed before" | It would have said that the payer took the payment back. It asks the ledger |
| A reader's cursor | One inside the period is refused, and is not taken for a loss of blocks |

## A restore that pays at once: not built

A restore could begin at the account's newest record, which has the balance. But it could not pay under a caller's key, since that key may be in any older record, and a repeated order after a crash is just when a restore happens.
A rotated account's owner key also comes from the rotation's record, however old. What is safe at once is to take payments, and to pay under keys that the wallet draws itself.
The step that would make it whole is a key that states its date, so that only the records since then need be read.
