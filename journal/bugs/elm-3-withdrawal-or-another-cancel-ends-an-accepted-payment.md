# elm-3: a withdrawal, or the cancel of another order, ended an accepted payment

**Found by** a model that wrote none of it, when it checked the fix of [elm-1](elm-1-a-failed-order-cancels-an-accepted-payment.md). Rank 1.

**How it showed.** A phone heard `accepted`, with 50 s to wait, and left. Another device of the account ran `withdraw-request`, or cancelled an order of its own under another key. The phone's payment was never made.
These are the cases `withdraws-a-request` and `cancels-another` of [devices.py](../testing-reservations/devices.py).

**Cause.** Both make a void that a user has asked for, and any such void could pass a reservation.

**Fix.** A withdrawal now waits like any other rival, and its case is paid.

The cancel of another key waits too, since a reservation now has [a filter of its keys](../whose-cancel.md).
