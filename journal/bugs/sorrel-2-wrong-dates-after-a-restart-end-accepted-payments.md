# sorrel-2: accepted payments expire if most replicas restart with wrong dates

**Found by** a model that tested the fixes of the chain clock, of `accepted` and of the wallet's planner. It is what the fix of [larch-1](larch-1-one-wrong-date-ends-accepted-payments-at-a-restart.md) left.

**How it showed.** Every replica's machine came back with a date that was 4 s slow. Both gateways had kept running and called at once, yet the clock leapt, and 58 of 58 accepted payments expired.

**Cause.** A gateway's count of the outage is believed only if dates confirm it, since the gateway may be a thief's.

**Options, none built.** Counts on which most gateways agree could do without the dates. That lets stolen gateways' keys set the clock, and so end a reclaim window early, which a leap never does.

**Fix.** Since 0.7.0 [nodes of two roles confirm each other](../vouching.md), with no date. The test is `two_roles_measure_an_outage_without_the_dates_and_one_role_never_does`.
