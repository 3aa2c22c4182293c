# region-1: a returning dispatcher takes every prover

**Seen.** In the simulation of three regions, seed 3, a payment waited 2 s as the lost region returned, against a limit of 1.5 s. No proof started for 1.5 s.

**Wrong guess.** The failure came with the cells, so their rule that a long queue keeps its provers was suspected. A trace of both dispatchers showed that it never applied.

**Cause.** Three provers reached the returning dispatcher 0.5 s before the other region's gateway did. It had heard only its own gateway, which used nobody else, so it took the other dispatcher for unused and called all its provers.
The other gateway would not use the returning dispatcher before a trial of 1 s, and provers do not go back within 2 s. The race was older than the cells, which only changed the draws.

**Fix.** A dispatcher that has heard of no demand for a prover's dispatcher calls that prover only after 2 s in touch with it. Gateways dial again within 1 s. The test has its 30 seeds again.

**The returning-dispatcher tests.** The cells' commit had left them demanding only that the dispatcher serves at some time. They now demand its whole share of the slots within 2 s of the backlog's end, and send a burst at the moment of its first slot.
That it serves *during* a backlog is no longer demanded: [a long queue keeps its provers](../cells.md#a-long-queue-keeps-its-provers).
