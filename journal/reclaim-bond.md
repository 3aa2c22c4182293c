# A bond on reclaims in bulk

## The problem

[gateway-4](bugs/gateway-4-mailbox-filled-for-free.md): two transactions put 1,024 notes of 1 in a mailbox and take the money back, again and again.

## Options

| Option | An honest reclaim | Transactions for 1,024 junk notes that cost nothing |
|---|---|---|
| As it was | At once | 2 |
| Every note waits until amount times age is one unit for a day | 0.20 waits for 72 minutes, where the manual promises 5 s | None are free |
| Postage of 1 for each reclaimed note | Loses a unit. A plain account has nowhere to put it, and a new network has no collector | None are free |
| **A transaction takes back 8 notes at once, and any number that have served that bond** | At once for up to 8. A payroll of 25.00 each comes back whole after 35 s, and 8 at a time before | 129 |

The figures follow from the rules, and only the last option was built. It is in the first rulebook, so it holds by default, also for wallets of 675d7b9a.

## What it does not do

A sender who reclaims 8 at a time still pays no money. It needs 64 times the proofs for the same junk. No rule of one transaction can stop that, since each such transaction is an honest reclaim, and a plain account has no counter.
Ruled accounts have counters, so a network whose tiers end plain accounts could count a day's early reclaims.
