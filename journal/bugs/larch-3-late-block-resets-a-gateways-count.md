# larch-3: a block from before an outage reset a gateway's count, so the clock leapt past accepted payments

## Found by

A model that tested the core under faults. It is what [juniper-4](juniper-4-clock-leaps-past-accepted-payments-if-gateways-reconnect-seconds-late.md)'s fix left.

## How it showed

Every replica's machine restarted with one close in the log that had reached no gateway. All dates were right, and the only gateway kept running. In about every other round the clock leapt, and 27 of 28 accepted payments expired.

## Cause

A gateway counted from when its newest block came. The restarted replicas served the old close, and if that came before the gateway's next call, the gateway reported an outage of no length. The date denied that, so the leader leapt.

## Fix

A block was closed no later than it came, and no later than the block before it plus the time between them on the chain clock. The gateway counts from the earlier of the two, as a replica does. It gives up 1 ms with each block, so that a fast crystal does not add up. A leap makes the second bound useless, so the count then starts afresh.

## Test

`a_block_that_comes_late_is_as_old_as_its_clock_says_unless_that_has_leapt` in peers.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)). The race itself has no test, since it cannot be made to happen every time.

## Cost

None.
