# One table for every transaction under way

## The problem

The gateway was eight `impl` blocks on one struct, with locks, boxed callbacks and a task for each job. The simulation
could not run it and kept a copy, and the two worst faults so far were in the code that the copy replaced. Copies were
suppressed in four places. Every job began with a question to a replica, so the pool idled in an outage. And a made-up
state was proved, ordered, rejected and kept for good. Version 2 adds queues, chains, cancels and new references on top.

## The design

`tally-gateway-machine` has one table keyed by account and nonce. A job's **footing** is what its parent gives it:

| Footing | Its ancestors | It may be |
|---|---|---|
| None | Are not in the table | Kept for 3 s |
| Linked | Lead to the account's real state, but may be a stranger's | Checked or verified |
| Sound | Are all the owner's | Proved |
| Sent | Are all in batches, or there are none | Sent |

Any event changes a job's facts and marks it. One function then moves each marked job on, and marks its children if what it gives
has changed. Children that come first, parents at another gateway, lost races and parents that are proved again all follow from
that, with no code of their own. A new stream to the log begins with the unstored batches in order, which keeps chains whole.

## Options

We built only the chosen one of each, so these are arguments and not measurements.

| Question | Chosen | Turned down |
|---|---|---|
| Who says "never"? | Only a replica. Every job that does not commit here ends in one read | The gateway, from its copy. It saves a read for the rare loser, and makes a bug in a cache into a wrong answer about money |
| Order every verified rival? | One at a time | All of them, which lets an owner put 64 transactions in the log for each that commits |
| Spent notes | After a rejection, ask a replica about that account until it commits | A copy of the nullifiers, at 4 bytes or more for each of a billion a week. Remembering rejected ids, which a new salt defeats |
| When is "accepted" said? | Once the kernel has passed the witness | As soon as it queues. A refusal could then fall between two calls, and the wallet would resend for ever |
| Fair shares | A holder may have as much as it leaves free | A fixed quota, which is too small for a back end or too large for 100,000 phones |
| Leaving callers | Sweeps that test `is_gone` | Lists for each connection, at more memory for every listener |

## What we got wrong

- **Shares alone are not fair.** Each fresh connection may take half of what is left, so twenty of them in turn take it all, and a
  subscription is held for an hour. Sweeps now take back what a holder has beyond twice the free room. Jobs without a parent,
  which anyone can make, count apart from those that have one. We found this by reading.
- **"Accepted" carried the tip from before a pause.** It must be said in an outage, when no tip is fresh, so we had checked nothing.
  It now needs a fresh tip, or that no replica in reach is further.
- **Looking at every job twice a second** showed in the profile of an overloaded pool, at about 6% of the gateway. Jobs far back in the queue are now looked at every 4 s.

## Tests

`tests/rules` runs the machine against a model ledger and pool in virtual time. One test draws 600 calls and faults from each of 24 seeds,
heals everything, and demands that every call was answered, that every receipt and "never" is right, and that no byte is still held.

## What is left

- Budgets for bad witnesses are for each connection or datagram address, so a sender who forges addresses has none. Each such job
  costs a key agreement and a check, and never a proof.
- A chain whose links alternate between gateways advances one block at a time.
- Each gateway learns of a rejection for itself, so a spent note is ordered once through each.
