# lantern-4: a gateway that started while it was cut off kept its callers

A model that tested the operator's tools found it, in 0.5.0.

**How it showed.** One of two gateways restarted with its links to the replicas closed. About half of the wallets' and
the operator's commands failed, beside a well gateway.

**Cause.** A gateway with no block was always starting and never cut off, and a starting one takes reads. It heard its
peer, so it took the fault for a shared outage and said `OVERLOADED`, on which a caller stays.

**Fix.** The rule of [jolt-4](jolt-4-gateway-that-only-a-mirror-feeds-keeps-its-wallets-and-serves-none.md), with the
other gateways' height in place of its own. Refusing every read of a starting gateway would be simpler, but callers
would then be sent away in an outage that all share.

**Tests.** `a_gateway_that_starts_cut_off_sends_readers_away_until_a_replica_answers` fails without the fix.
`a_gateway_that_starts_in_an_outage_that_all_share_keeps_its_readers` guards the other side.

**Cost.** None on a payment's path.
