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

## Why the default cannot do more

We looked again for a default under which every junk note costs money. There is none while three things hold: accounts are free, a reclaim of 0.20 is prompt and whole, and witnesses of 675d7b9a count.
A sender of junk then only repeats an honest old wallet's payment and reclaim, from a new account each time. These were reasoned through, and none was built.

| Option | What defeats it |
|---|---|
| A daily count of early reclaims, by a counter or a stamp | Old witnesses have neither, and a new account has a new count |
| No prompt reclaim below 0.20 | The sender uses notes of 0.20. Eight tie up 1.60 for a second, and all of it comes back. It would pass the known issue's test and stop nobody |
| Postage, or a deposit of one unit for a day | An old wallet cannot pay it. If old wallets are exempt, the sender poses as one. If not, their reclaim of 1.00 waits 14 minutes |
| A shortest age, so that the payee can claim the junk | An old witness names no sealing key, so the sender makes its notes unreadable |

Postage becomes sound once a network has ended plain accounts, or gives up the prompt reclaims of 0.4.0. Until then the operator can freeze the sender, and require permits for new accounts.
