# A returning dispatcher promises new payments before its backlog has come

It was a regression of the fix for [ferry-4](ferry-4-a-returning-dispatcher-halves-a-backlogs-pool.md).

## Found by

A model that tested the fix for ferry-4.

## How it showed

A pool of 200 proofs a second had 15,000 accepted payments with 15 minutes to live. A dispatcher was killed and started again. As soon as it had slots, 5,000 payments with a minute to live came at once.
Of the 1,765 that were accepted, 573 expired. Before ferry-4's fix, none of 2,350 did.

None of 776 expired when they came at 1,000 a second. Five runs with smaller backlogs lost none either.
It takes a backlog that is longer than the new payments' life, and a burst of many times the pool's rate in the seconds after the return.

## Cause

Each gateway moves its backlog at 64 jobs a tick, here for 3.5 s, and the jobs keep their older places. Meanwhile the newcomer's quotes count only what has come.
The moved jobs then pass the promised ones, which lead only when they are due, in the last fifth of their time. What does not fit into that fifth expires.

## Test

`a_returning_dispatcher_promises_no_slot_that_its_backlog_will_need` in [returns.rs](../../crates/pool/prover/tests/limping/returns.rs) fails without the fix. It runs the real routers and dispatchers in virtual time, and stands in for the gateway by promising each job whose first quote fits.

| Run | Promised | Expired |
|---|---|---|
| Without the fix | 1,096 | 381 |
| With the burst 8 s later, when the backlog has moved | 0 | 0 |
| With ferry-4's move switched off | 1,889 | 0 |
| With the fix | 29 | 0 |

## Fix

While a gateway has jobs that are yet to move, [its router](../../crates/pool/link/src/router.rs) reports a day as the longest wait in each job's first quote, so none is promised.
The 29 promises were probably made before a gateway's next tick began the move. That was not checked.

## Cost

In those seconds, a payment that has to queue hears `POOL_FULL` with `is_queued` in place of `accepted`, even if its promise could have been kept. It hears the same if it is sent again after the move, and stays for its outcome.

## What remains

On real processes the find's script then lost none in four runs of four. But [a gateway with no backlog of its own still promises](coda-1-a-gateway-with-no-backlog-still-promises.md).
