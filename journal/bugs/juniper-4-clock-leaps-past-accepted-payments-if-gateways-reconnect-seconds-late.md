# juniper-4: the clock leapt past accepted payments when the gateways reconnected seconds late

**This is fixed for a node that calls within 10 s of the first gateway. Since 0.7.0 [dispatchers and mirrors count too](../vouching.md).**

## Found by

A model that tested the fixes for `accepted`. It is what [caveat-20](caveat-20-accepted-payment-is-dropped-by-a-reboot-of-seconds.md)'s fix left.

## How it showed

38 payments with ten minutes to live were accepted, and every replica's machine restarted. The gateways kept running, and their links came back 3 s after the replicas served. The clock leapt, and all 38 expired. With the links up, it moved 8 s and all committed.

## Cause

The leader gave gateways a second from its election, and then leapt though it had heard from none. Only its own callers counted.

## Fix

A leap waits for the gateways' word. Every call counts, also one from a gateway that has restarted and can measure nothing, and followers pass their callers on.
The leader leaps when every gateway in the register has called. While none has, no payment can arrive, so it waits without a bound.

| Option that was not built | Why not |
|---|---|
| A longer wait from the election | It only moves the bound, and delays the first block by as much after every power cut |
| Leap at the first call with no measure | A gateway that restarted would end the payments that its slower peer could have saved |
| Wait for every gateway without a bound | One that never returns would stop all payments |

Issuing a gateway takes a block, so a network that has lost them all needs a way out. Any order of the authority's is one, but only once the leader's alarm has said what it will cost. A resume leaps in any case, and does not wait.

## What no design can remove

Suppose that a majority, a gateway, a dispatcher and provers are back, and no machine that ran through the outage can be reached. [Receipts must then resume](../../docs/guarantees.md#p7-a-fault-costs-time-never-a-right-answer) within some bound. Take two histories:

| | The outage | The absent gateway |
|---|---|---|
| Short | 5 s | Runs behind a cut that outlasts the bound, with a payment that it accepted |
| Long | An hour, after which the dates come back 3,595 s slow | Has burnt down |

Every disk, clock and message that the leader can see is the same in both, so its blocks are the same. Their chain clock is either past the payment's deadline or not.

- If it is, wallets of 0.5.0 take that header as proof that the payment never commits, and pay again. So it has expired for good, in the short history too.
- If it is not, the ledger must take a new payment with that deadline, since wallets count theirs from the chain clock. An intent does not say when it was signed. So in the long history the ledger also takes the old one, from whoever kept a copy, an hour after its payer gave up.

The brief forbids the second. What is left is to give up the bound, so that one lost gateway stops all payments until an operator acts, or to change what a released header means.
The 10 s are only the choice of that bound. They are longer than the 5 s that are promised, which is [fjord-2](fjord-2-one-dead-gateway-delays-receipts-10-s-after-a-power-cut.md).

## What 0.6.0 left open

The argument needs every machine that kept running to be out of reach. The limit was once stated for gateways alone, which claimed too much: a dispatcher or a mirror follows the blocks too, and nobody asks it.
With the dispatchers running, and every replica's and gateway's machine restarted within seconds, all 28 accepted payments expired. With the gateways running as well, all 28 committed.

A dispatcher could report its last block's age as a gateway does, to be checked against the date in the same way. The leader would have to wait for dispatchers too, so one that is lost would bring fjord-2's delay. It was built for 0.7.0, and is tested by `a_reservation_outlives_a_restart_of_every_machine_but_the_dispatchers`.

## Test

End to end, `accepted_payments_outlive_that_too_if_the_only_gateway_that_ran_through_it_calls_late` and `a_leader_whose_gateways_are_all_lost_raises_an_alarm_and_leaps_when_one_is_revoked`. The rule's own are in [outages.rs](../../crates/ledger/replica/tests/rules/outages.rs).

## Cost

After a power cut that one gateway does not survive, payments begin 9 s later than before. With every gateway back, they begin up to a second sooner.
