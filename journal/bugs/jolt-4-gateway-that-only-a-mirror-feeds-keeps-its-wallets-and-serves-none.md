# jolt-4: a gateway that only its mirror fed kept its wallets, and answered none of their reads

A model that tested the whole cluster under faults found it, in 0.5.0.

**How it showed.** One gateway of three lost its links to the replicas. About a third of the wallets' commands timed out.

**Cause.** A gateway was cut off only if its blocks stopped, and the mirror kept them coming. It heard every peer, so
it took the fault for a shared outage, held each read for 8 s and said `OVERLOADED`, on which a wallet stays.

**Fix.** A gateway is also cut off once the chain has kept growing for a second while no replica served it and most
were out of reach. A growing chain shows that the replicas are well. Most must be out of reach, so that replicas which are
only too busy to answer do not make every gateway send its callers away. The same rule mends
[lantern-4](lantern-4-gateway-that-starts-cut-off-fails-audit-and-find.md). Clients are unchanged, so older wallets gain too.

**A failed attempt** took one new block, after a second with no replica, as the evidence. But an outage's first block
can come before the first probe's answer, and two tests of long outages then saw over 200,000 reads refused.

**Test.** `a_gateway_that_only_a_mirror_feeds_sends_readers_away_until_a_replica_answers` fails without the fix.

**Cost.** None on a payment's path.
