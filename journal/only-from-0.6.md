# Servers run only beside 0.6.0

## The problem

The operator's commands had two forms of each order, so that a network could run with some servers of 0.4.0. The manual had four upgrades. Servers are now promised a rolling upgrade only from 0.6.0, while whatever any release stored must still open. We also hoped that this would shorten the servers' source, which was 72,916 lines against a goal of 68,496.

## What we chose

An earlier network stops every node, starts them with this program, and runs `tally upgrade`. Until that has opened its register, every other order is refused with that step. `tally status` fails beside a server from before 0.6.0, replicas give it no feed, and dispatchers turn such a prover away.

| Deleted | Kept, since it opens stored data |
|---|---|
| Controls, revocations, charters and credentials that are ordered outside the register | Reading those, importing a folder, and ordering them again in a resume |
| A prover's guess at the chain of a dispatcher of 0.5.0, and its word to one of 0.4.0 | The markers of 0.4.0, the search for lost blocks of 0.3.0, old notes of the clock, and blocks of version 1 |
| A replica's doubt of the clock of a peer of 0.4.0, and the manual's three earlier upgrades | |

## The wrong guess

**It saved the servers about 15 lines.** Nearly all of the old forms were in the operator's tools, and what the servers have of old releases reads their data.

| Search | Found |
|---|---|
| Public items that only tests use | Four hooks for tests and simulations |
| Fields of messages that nothing reads | One |
| Metrics that no page, alert or test names | Nine counters, each a few lines, and of use in a trace |
| Runs of six or more equal lines | None that is logic |
| The pool's three ways of balancing | Each answers another fault. Provers follow the demand. Recalls free jobs from a dispatcher that no prover can reach. Needs keep [promises](lines-share-the-pool.md) when one cell loses its provers, which no other cell can replace. We read them, and did not try the pool without one |

Writing patches in checkpoints before the register is open would have saved three more lines. It changed what three tests of checkpoints see, and was left.

About 6,000 of the counted lines are tests and their simulations. Moving them would change the count and nothing else. So the goal needs whole mechanisms to go, such as the six judges of slow peers.
