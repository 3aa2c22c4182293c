# Expiry before failure, and voids that wait

## The problem

An order that gave up had one answer, `failed`, and that waited for a void to be proved. After an outage every wallet whose payment had expired asked
for that proof in the same second, ahead of new taps. The benchmark had hidden it by running its wallets with `set_alone`. Each open call also
retried on its own clock, so a wallet with ten payments under way cost ten times the calls.

## The design

- **Two answers.** The account proof that ends a lone wallet's order also shows that this device's attempts are dead. So it now gives `Expired`, with no transaction.
- **The void waits for that proof.** A gateway may answer reads from its last block all through an outage, and the old wallet then built its void and retried that too.
- **It then waits a random time,** in a window that grows with how long the proof took: four times the wait beyond 2 s, at most 40 s. A payment takes it along sooner.
- **A payment replaces a void that is queued or was refused,** and is not built on it.
- **Calls that keep failing take turns.**

| Considered | Why not |
|---|---|
| A fixed window | Every failure on a calm network would take 20 s |
| A window by how long ago the order gave up | A phone that is opened the next day would wait 40 s, with no crowd to avoid |
| Ending every waiting call at the expiry | `tally wallet pay` would exit with its key not void, and scripts expect exit code 4. It prints the expiry and goes on. `serve` and `submit` do answer, if the void has not come in 2 s, since their wallet stays open |
| A new method on the bindings' `Listener` | Every app that implements it would stop compiling. There is a second interface |

## Numbers

Calls by one wallet in a 60 s outage, in virtual time (`outages.rs`, one seed). It taps once a second at the start. "Before" is the same test on the commit before this change.

| Taps | Give-up time | Gateways refuse: before | After | Gateways answer from the last block: before | After |
|---|---|---|---|---|---|
| 1 | 10 s | 40 | 39 | 81 | 40 |
| 1 | 120 s | 36 | 36 | 72 | 37 |
| 10 | 10 s | 131 | 77 | 260 | 89 |
| 10 | 120 s | 360 | 55 | 708 | 56 |

Three cells each show one change alone. 81 to 40 is the void that waits. 360 to 55 is taking turns. 72 to 37 is that a `pending` answer has the account read once for each height, where it was read at every retry.
A single payment against gateways that refuse costs what it did, about one call in 1.5 s. Only a gateway that holds the call can lower that and still answer within 5 s.

In 100 seeds for each kind of outage, the expiry came within 3 s of the first block and the failure within 60 s, with at most 40 of the failures in any 10 s.

## What failed

The first version gave the turn to whichever call was due, and freed the others at the first answer. With ten payments chained, the wallet
then took over 3 s after the outage: a child went first, and nobody keeps a child without its parent. The first guess was that a held call blocked the rest, so a call that has not
failed in 400 ms now frees them. That is needed for subscriptions, and did not mend this. Now only the chain's first attempt takes turns, and its descendants follow it at once.

The expiry was at first not saved. Seed 156 of the long random run then had a device tell it, restart, and pay the order after all. An expired order is saved with a deadline of 0.
