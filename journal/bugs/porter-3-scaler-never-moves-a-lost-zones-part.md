# porter-3: the scaler never moved a lost zone's part, if the provider dropped its nodes from the list

A model that tested gateways, the pool and the kernel found it, in 0.5.0.

**How it showed.** One zone's two provers of six were withdrawn, and `start` failed there. After 90 s four served,
and the scaler was still ordering in the dead zone.

**Cause.** The evidence that a zone was lost lived in its nodes. A missing node was forgotten at the first list without
it, before its 10 s were up. Its replacement was ordered anew every 15 s, so it was never overdue.

**Fix.** The zone keeps the time since which it has had a missing node and no serving one. An empty zone whose orders
come to nothing also gives up its part, which covers a zone that is dead when the scaler starts. That second verdict
ends as soon as a node is listed there. If it lasted until one served, then after a provider's outage at a cold start
the first zone to serve would have the others' orders cancelled.

**Not done.** A zone that still serves but refuses to grow, as at a quota, keeps its part of a surge.

**Tests.** `a_zone_whose_nodes_leave_the_list_is_made_up_for_until_it_is_back` and
`a_zone_that_has_never_made_a_node_is_made_up_for`. Both fail without the fix.

**Cost.** None on a payment's path.
