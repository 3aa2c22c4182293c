# caveat-3: a rollback that 0.4.0 noticed is now served, and the same money is spent twice

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** The replicas were rolled back past blocks that the notary never got. The gateway and dispatcher had seen those, and yet the same 700 were paid twice.

**Cause.** The notary had become the only witness.

**Fix.** Gateways and dispatchers keep their newest attested header, in memory and each second in a file, and show it when they ask for the feed. A replica judges it as it does the notary's tip, with no clock. See [the design](../founded-notary.md).

**What remains.** A witness is heard only once it connects, so a gateway that went back with the replicas may be served first. One that refuses the replicas' retired certificates is not heard. The operator's folder and mirrors are no witnesses.

**Test.** `a_rollback_that_took_the_notary_along_is_shown_by_one_gateway_or_dispatcher`. The recovery simulation shows served blocks to replicas at random, and plain faults must still need no operator.

**Cost.** One copy of each header in a gateway, and a small write each second. A replica that is more than 2 s behind a caller refuses it the feed.
