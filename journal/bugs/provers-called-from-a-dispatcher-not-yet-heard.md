# A heal left the pool without provers for 2 s

It was never released. It came with [the dispatchers' own news](../quiet-fleet.md).

**How it showed.** The simulation's lost region failed on seed 21, with a wait of 2.4 s as the region returned. Seed 23 did too, of about 90. No proof started from 48.1 s to 49.95.

**The cause.** Until a dispatcher has heard another, it estimates that one's demand from the pings of the gateways that use it. I summed their `share`, which is the share for the *receiver*.
As the cut healed, a gateway of the other side pinged with a share of zero. So the dispatcher took the other for unused, and called all its provers.
Its own gateway then left it for being behind the chain, and a prover does not return within 2 s. Before, the same ping had carried the other's demand.

**The mend.** A gateway counts for each dispatcher that it uses, whatever it gives the receiver. The first 200 seeds then passed, and `tests/machine/balance.rs` has the case.

**Why the pool's own simulation missed it.** Its links between dispatchers are never cut, so their news is always there first.
