# twins-3: accepted twins are charged apart again after their dispatcher is killed

**Found by** a model that tested the fixes to gateways and the pool. It is what remained of [peak-2](peak-2-twins-expire-an-accepted-payment.md).

**How it showed.** Payments on eight claims were sealed anew for each of five gateways, and accepted. After a restart of the dispatcher, 6 of 39 expired.

**Cause.** A twin stayed apart if it was promised, or had asked earlier than the queued one. After a move each is promised, and a backlog is checked newest first.

**Fix.** Such a twin now joins too. The joined job takes the earlier due time, and the earlier place unless its account's share has put it back ([callers.rs](../../crates/pool/dispatch/src/machine/callers.rs)).

**Result.** In three runs each, side by side, 12 of 32 accepted payments expired without the fix, and none of 28 with it. The slowest then took 22 s of its 34.

**Test.** `promised_twins_that_come_from_a_dead_dispatcher_share_proofs_in_any_order` fails without it.

**Cost.** None was measured.
