# Who measures an outage

## The problem

After every replica's machine has restarted, the chain clock leaps unless someone can say how long the outage was, and a leap ends every promise. Only gateways were asked, by the roster, and only dates could confirm them.
That left [juniper-4](bugs/juniper-4-clock-leaps-past-accepted-payments-if-gateways-reconnect-seconds-late.md), [sorrel-2](bugs/sorrel-2-wrong-dates-after-a-restart-end-accepted-payments.md) and [fjord-2](bugs/fjord-2-one-dead-gateway-delays-receipts-10-s-after-a-power-cut.md), and the roster was to go.

## The choices

| Question | Chosen | Turned down |
|---|---|---|
| Who vouches | Gateways, dispatchers and mirrors | Only the last two. Payments that 0.6.0 kept, when only a gateway ran on, would have expired |
| What confirms a count | The dates, or a node of another role | Many nodes of one role, whose keys tend to be stolen together. A false count can end a reclaim window early, which a leap never does |
| How it travels | A call of its own, twice a second and only while no blocks come | A field in the request for the feed, which we defined first. That request is made before its connection is, so its age can be seconds short, and a stream that stays open never repeats it |
| How long absent nodes are awaited | 10 s while a reservation stands, and else 1 s | No wait without reservations. A leap also expires the payments of phones that are still waiting, and lengthens reclaim windows |

## Measured

The three bugs' own scripts, on real processes, one run each:

| Case | 0.6.0, as its entry reports | Now |
|---|---|---|
| juniper-4: only the dispatchers run on | 28 of 28 expire | 0 of 28 |
| sorrel-2: every replica's date is 4 s slow | 58 of 58 expire | 0 of 58 |
| fjord-2: one of three gateways stays down | The first receipt after 9.1 to 10.2 s | 0.7 s |

## What is left

- If only one role's machines ran on and the dates are wrong too, the clock leaps.
- A thief with the keys of two roles can misstate an outage, but only one in which every replica's machine restarted.
- While reservations stand, a registered node that stays down delays the first block by 10 s, unless another has measured the outage.
