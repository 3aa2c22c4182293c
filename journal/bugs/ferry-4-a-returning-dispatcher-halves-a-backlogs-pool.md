# A dispatcher that returned in an overload cost accepted payments

## Found by

A model that tested the latest fixes to the pool and the chain clock.

## How it showed

Two dispatchers and a pool of 30 proofs a second were offered twice that, with 30 s to live. With about 570 jobs queued, one dispatcher was killed and started again. In 10 of 11 runs, 2 to 53 accepted payments expired.

## Cause

The whole queue moved to the other dispatcher. The restarted one called back half of the slots, since those follow the gateways' use and not the queues. Gateways recall jobs only for idle slots, and new work soon left none.
So the old queue went on at half the rate that it was quoted on, while the same slots were promised to new jobs.

## Fix

When a dispatcher gains slots in its first 2 s of serving, beside a queue that is over 2 s longer, each gateway moves the queued jobs that are away from their accounts' dispatchers (`homecoming.rs`).
They go oldest first, with their places and promises, and paced so that they do not clog the newcomer's link.

Sharing slots by queue length was not tried. Accounts are routed by slots, so the longer queue would draw more of the new jobs too.

## Test

`a_backlog_keeps_the_whole_pool_when_a_dispatcher_returns_in_an_overload` in [returns.rs](../../crates/pool/prover/tests/limping/returns.rs) left 669 jobs waiting without the fix.
On real processes with the fix, three runs lost none of about 1,170 accepted payments each.

## Cost

The newcomer's share of the backlog crosses the links once more and is checked again. A job that had just started may be proved twice. Nothing was measured at the size of the surge.

## What remains

A backlog takes a while to move, and meanwhile the newcomer's quotes do not count the part that is still to come. That was foreseen here, and then shown as [return-1](return-1-a-returning-dispatcher-promises-before-its-backlog-comes.md).
Gateways of 71001ba move nothing, so payments that they accepted could expire. That follows from the design, and was not run.
