# Whose cancel may end an accepted payment

## The problem

A cancel, a change of keys and the void of a failed order all move nothing, and their records are sealed. The first rule went by the wallet's `is_cancel` alone, and had two faults:

- A wallet of 0.5.0 or 0.6.0 does not say, so it could no longer cancel its accepted payment ([elm-1](bugs/elm-1-a-failed-order-cancels-an-accepted-payment.md)).
- The cancel of any key, on any device, ended the payment ([elm-3](bugs/elm-3-withdrawal-or-another-cancel-ends-an-accepted-payment.md)).

## The choice

A call carries `order_keys`, a Bloom filter of 63 bits in which each key sets four. The reservation keeps the payment's, and a cancel passes only if the two have four bits in common.
A call with no filter counts as all 64 bits, which marks a released wallet's payment. Only such a payment yields to a released wallet's void.

| Option, of which only the last was built | Why not |
|---|---|
| The cancel names the intent that it ends | A wallet keeps no attempts between runs, and another device never had them |
| A list of hashed keys | A payroll has 1,024, and a reservation has a fixed size |
| Unkeyed hashes | Keys such as `invoice-17` could be guessed from the log |
| Let every released wallet's void pass | It would end an updated device's payment, which is a needless loss |
| Tell a released wallet's cancel from its void | Both have an hour to live, no patience and the same shape |
| A cancel passes if it matches any later reservation of the chain | It would end the other payments below its own. A cancel may lose, and a promise may not. It passes only claims, whose filter is empty |
| **A filter** | It costs 9 bytes of a call and 8 of a reservation. It never holds back a true cancel |

Two single keys match by chance in 1 of 595,665 pairs. One key matches a payment of ten in about 5%, and one of fifty mostly. These figures are computed.

A list that a cancel withdraws is named by [only one of its keys](bugs/cedar-1-cancel-of-a-list-ends-anothers-accepted-payment.md).

## What it does not do

- Between two released wallets, a void still races an accepted payment, as under 0.6.0. No claim or payment does.
- The filter is the sender's word. A changed wallet on a stolen till can call its transaction a change of keys, as it could race under 0.6.0.
- A released wallet cannot cancel a key that an updated device has had accepted. It hears `too_late`, which is true.

## Measured

These are the scripts of [the first test](testing-reservations.md) on real processes, one run each.

| `devices.py`: a second device acts in 13 ways after the first heard `accepted` | The payment is lost in |
|---|---|
| Wallets and servers of 0.6.0 | 10 |
| Wallets of 0.6.0, and reservations | 8, each of which is among those 10. All end in a void |
| Updated wallets | 0 |

In `again.py` a wallet of 0.6.0 cancels its accepted payment, and hears `cancelled` after 28 s. On servers of 0.6.0 that takes 29 s, since the cancel takes the payment's turn in the pool. No wallet of 0.5.0 was tried.
