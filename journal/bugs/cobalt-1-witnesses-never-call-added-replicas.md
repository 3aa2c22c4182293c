# cobalt-1: witnesses never call added replicas, and a resume undoes a freeze

**Found by** a model that tested the fixes to resumes and the operator's commands.

**How it showed.** After `replicas add` and the removal of two first replicas, a freeze and a revocation were given while the third and the notary were down. A resume undid both beside a running gateway.

**Cause.** The new witnesses dialled only the replicas in their `node.toml`.

**Fix.** They dial every place that a replica can have, as a gateway's roster does.

**Test.** `a_gateway_witnesses_the_orders_that_only_added_replicas_have`.
