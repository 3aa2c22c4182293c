# coda-1: a gateway with no backlog promises while another's is moving

**This bug is open.** It is what remains of [return-1](return-1-a-returning-dispatcher-promises-before-its-backlog-comes.md), and so a regression of the fix of ferry-4.

**Found by** a model that tested the fix of return-1, on real processes.

**How it showed.** A backlog of 15,000 payments was sent through one gateway, and a burst with a minute to live through the other, just as a dispatcher returned.
In three runs, 597 of 1,817, 157 of 1,493 and 951 of 2,162 accepted payments expired. Before ferry-4's fix none did, in two runs.

**Cause**, by the code. A router withholds promises only while it has jobs of its own to move, and the dispatcher does not know what is still to come.

**Tried.** return-1's fix was the attempt, and mends only gateways that share the backlog. There was no time for another.
A dispatcher could quote no promise for as long as moved jobs keep arriving. That was not tried.

**Why ferry-4's fix stays.** Without it, twice the pool's rate and one restart lose accepted payments. This takes a long backlog at some gateways only, and a burst of many times the pool's rate in the seconds after the return.

**Test.** `a_gateway_with_no_backlog_promises_no_slot_that_anothers_will_need` in [returns.rs](../../crates/pool/prover/tests/limping/returns.rs) is expected to fail.
