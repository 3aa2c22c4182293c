# juniper-4: the clock leapt past accepted payments when the gateways reconnected seconds late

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

Once a restarted gateway has called, the rest get 10 s. To the leader, a gateway that runs behind a cut looks just like one that has burnt down. So it must either stop every payment for one lost gateway, or at some point leap without it.

## Test

End to end, `accepted_payments_outlive_that_too_if_the_only_gateway_that_ran_through_it_calls_late` and `a_leader_whose_gateways_are_all_lost_raises_an_alarm_and_leaps_when_one_is_revoked`. The rule's own are in [outages.rs](../../crates/ledger/replica/tests/rules/outages.rs).

## Cost

After a power cut that one gateway does not survive, payments begin 9 s later than before. With every gateway back, they begin up to a second sooner.
