# The replica as one state machine

## The problem

The simulation shared the replica's rules, but joined them again in 691 lines of its own. So the part that most needed
simulating never was: the leader's task, its locks, and its way back to leading the same term. The two had already drifted. The simulation
pushed attestations to peers, where the replica asks for them, and its leader could never lose and regain its lead within a term.

## What we weighed

| Shape | For | Against |
|---|---|---|
| The machine on a thread of its own, like the gateway's | No lock | A thread switch before and after each stage of a close, and one thread for every gateway's entries |
| The machine behind one lock, called by whichever thread has an input (chosen) | No new switch. It replaces four locks | Nothing slow may happen under the lock |
| Raft inside the machine too | One simulation | openraft is asynchronous and owns its tasks. It already has a simulation of its own |

We built only the second. Work that needs no state stays outside the lock, as functions that the simulation calls too: checking an offer or an
attestation, applying a block, archiving it. Under the lock an output is only put in a channel. Reads do not take the lock at all: the machine
hands out a `Permit`, a plain value that says until when clients may be answered.

## What changed on the way

- A peer's attestation that comes before the replica's own is now kept, where a task used to wait for the ledger. That saves a wake-up on every close.
- To lead the same term again, a replica must know which of its closes stand. Counting heights would hang if one proposal were refused and the next taken, so it waits for the last stored position.
- A directive is a stream of one entry, with a share of credit like any other. That removed two reserved streams, and with them batches through `Order`. The tests now use `Offer`, as gateways do.
- `fixed_interval` went. [closing-blocks.md](closing-blocks.md) has the comparison that it existed for.

## What it showed

The simulation's log now lets a leader that has lost its majority go on in its term, and the quick seeds must reach that. Its ledger takes time, so a close and its
attestations interleave. The quick seeds passed at once, so the move found no fault in the old wiring.

It did not save lines: the commit adds about 640 more than it removes, tests included. The simulation still has to carry messages, and that was most of its wiring. We did not time the change by itself.
