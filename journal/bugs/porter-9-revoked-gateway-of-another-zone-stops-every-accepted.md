# porter-9: a revoked gateway of another zone stopped every `accepted`

## Found by

A model that tested gateways, the pool and the kernel.

## How it showed

After the only gateway of one zone was revoked, the two in the other zone never said `accepted`, and `tally status` passed.

## Cause

A standby in the same zone is enough only if no known gateway is elsewhere, and revoked ones counted.

## Fix

A gateway that has vanished and that the charter retires no longer counts for that. A gateway that cannot say `accepted` for 90 s raises an alarm.

## Tried and wrong guesses

Forgetting the peer would drop the copies of its jobs.

## Test

`a_zone_that_is_lost_raises_an_alarm_and_counts_no_longer_once_its_gateway_is_revoked` in evidence.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)).

## Cost

None.
