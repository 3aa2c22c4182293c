# tools-1: a gateway that is issued after a revocation never has a standby

**Found by** a model that tested the operator's tools, on 71001ba.

**How it showed.** Both gateways were replaced by the manual's steps. The two new ones said `lacks_standby` for good, and so never said `accepted`, while `tally status` was content.

**Cause.** A gateway knows its peers by their places in `node.toml`. The operator's list kept an empty place for a removed replica, but closed up over a revoked gateway, so each name was dialled at the next one's address.

**Fix.** Every role's list keeps its places, and gateways skip the empty ones. A list that ends before the gateway's own place must have closed up, so its addresses yield to those that the replicas pass on. That mends folders which 71001ba wrote.

**Tried and wrong guesses.** The report suggested falling back to the replicas' address whenever a listed one fails. A listed address may be a proxy that the operator chose, and a passing failure should not bypass it.

**Test.** `a_gateway_that_is_issued_after_a_revocation_gets_a_standby` runs both kinds of list. It fails on 71001ba.

**Cost.** None.
