# With no dispatcher, a rolling restart of the gateways lost every accepted payment

## Found by

A model that tested the gateway and the pool.

## How it showed

35 accepted payments were queued and both dispatchers were killed. Each gateway was then restarted, 10 s after the other was ready. Nobody held the payments afterwards.

## Cause

A gateway that cannot finish jobs calls itself stuck. It took up no orphans and was sent no copies, so the jobs lay dormant at one gateway, which did not wait for them as it stopped. A gateway with no block yet, in an outage of the ledger, was the same.

## Fix

A stuck gateway takes up orphans, even before its first block, and keeps copies as a stopgap. They move on when a well gateway takes some, and nobody hears `accepted` on a stopgap. [The stop waits for them.](history-2-rolling-restart-drops-accepted.md)

## Tried and wrong guesses

- Forwarding dormant copies without the table would have been a second way to send, confirm and resend a copy. Letting a job enter the table with no chain took less.
- A stopping gateway with no dispatcher says `STUCK`, which hid that it was stopping and would have made it a stopgap. So bulletins say `is_leaving` apart from the state.
- A first probe of a network that was once restored makes a gateway drop all that it holds, which would have included those orphans. It now does so only if it had a chain.

## Test

`accepted_jobs_outlast_rolling_restarts_in_an_outage_of_the_pool_or_the_ledger` in stops.rs (at f7f2eda3; [what replaced it](../keepers.md#the-tests)). It failed before the fix.

## Cost

With two gateways, one that is stuck also keeps dormant copies of its own jobs once the other has taken them up.
