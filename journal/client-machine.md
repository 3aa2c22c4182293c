# The client as a state machine

## The problem

The code that decides a call's way made [the first storm](full-links.md), and no simulation could run it. Its decisions were spread over nested futures, which read the clock,
drew random numbers and took four kinds of lock. A load generator could not use it without a task and a timer for each link either.

## Options

| Option | Verdict |
|---|---|
| Keep the futures, and run them on a simulated Tokio | The simulation's other machines have no runtime, a browser has no Tokio, and the load gets no cheaper |
| A machine for a cold phone's datagrams only | The hard cases are where a call turns to a session, and that part would have been written twice |
| A machine for each link, with the choice of gateway left outside | Scouts, copies and the budget are that choice |
| **One machine for a whole client, sessions included** | Built. A server's link is a client with one server |

Sealing, TLS and names stay in the driver, so a simulation or a load may replace them. The machine names gateways by their places. Only the driver knows addresses, keys and the wall clock.

## How it was done

Each `async fn` became an enum of the places at which it had waited: `Exchange`, `Dial`, `Redial` and `Watch`. They had waited for conditions on shared state, and they still do:
after any input, `advance` looks at each condition once. A link reports to its calls through a queue of notices, where it had called back with its locks released.

The 79 tests over real sockets passed unchanged at the first run, as did 68 end-to-end tests that bear on links. No speed was measured for this step alone.

Three things changed.

- `Client::over(links)` dials sessions of its own, since a link now belongs to one machine.
- All links of a back end share one lock. Encoding, TLS and callbacks run outside it.
- The driver reports a suspension when the wall clock has run ahead of its own by a second. Before, each sleep compared the two.

## Traps

- A condition that is looked at after every input sees states that a task never saw. A session that had been handed a message counted as "still writing", and a phone with no call hangs up on that.
  So the driver now says when a write has really blocked.
- A callback may make a new call after the machine has dropped its timer. The old timer's task then finds its successor's record, and must leave it alone.

## What it showed at once

A link that is late is checked every 25 ms, on each gateway that the call has tried, and each check looks for another gateway. Our first overload in virtual time did not end in ten minutes for that reason.
The same cost [kept the load generator from recovering](bugs/cold-phones-stay-unpaid-after-an-overload.md).

## Compared with 0.6.0, line by line

A charter that was not saved had been found by luck. So the old client's memory, links, sessions, exchanges, watches and deliveries were read beside the machine and its driver. No further loss was found.
`tests/links/stored.rs` now checks that the facts which 0.6.0 stored are stored again unchanged, and cost no write. These differences are harmless:

| Then | Now |
|---|---|
| A link kept a key that a charter had ended, until its next session | The key is looked up for each request |
| A phone that had run for a day stopped trusting its zones for a second subscription | It keeps trusting them, and still asks for the directory |
| A `Link` that was taken from a client with one address still redialled inside `Client::over` | It does not. Only replicas' links are passed there |
