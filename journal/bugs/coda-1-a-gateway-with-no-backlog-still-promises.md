# coda-1: a gateway with no backlog promises while another's is moving

It was what remained of [return-1](return-1-a-returning-dispatcher-promises-before-its-backlog-comes.md), and so a regression of the fix of ferry-4.

**Found by** a model that tested the fix of return-1, on real processes.

**How it showed.** A backlog of 15,000 payments was sent through one gateway, and a burst with a minute to live through the other, just as a dispatcher returned.
In three runs, 597 of 1,817, 157 of 1,493 and 951 of 2,162 accepted payments expired. Before ferry-4's fix none did, in two runs.

**Cause.** A router withheld promises only while it had jobs of its own to move, and the dispatcher did not know what was still to come.

**Fix.** Each ping says whether its gateway's backlog stays, may move or is moving. The dispatcher's status tells every gateway while any backlog may still come, and they then promise no new job that queues there.
A gateway that has not called yet counts too. Each gateway's shares add up to one, so the demand that the other dispatchers report gives the number of gateways.

**A wrong guess.** The first version had one flag for "may move" and "is moving". A gateway that keeps away from a dispatcher because of its own bad link would have said so for as long as that lasted,
and nobody would have been promised anything there. So "may move" and "has not called" count only in the first 5 s after the dispatcher gets provers.

**Limit.** A gateway whose link to the dispatcher heals later than that moves its backlog ahead of what was promised meanwhile. That takes the cut link as well as the restart.

**Tests.** `a_gateway_with_no_backlog_promises_no_slot_that_anothers_will_need` and `a_returning_dispatcher_waits_for_a_gateway_that_has_not_reached_it_yet` in [returns.rs](../../crates/pool/prover/tests/limping/returns.rs), in virtual time.
With the status ignored, the first loses 656 of 1,646 promised payments, and with it none.
