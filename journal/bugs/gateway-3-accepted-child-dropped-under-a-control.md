# An accepted child was dropped while a control held its parent

## Found by

A model that tested the gateway and the pool.

## How it showed

An account with an accepted chain of three was frozen for 25 s. Afterwards the first payment committed, and nobody held the other two.

## Cause

The parent was sent again every 2 s with its children behind it. The ledger rejected those as `StaleAccount`, and the fifth such rejection ended even a promised job.

## Fix

A parent that a control has stopped gives its children no footing until it commits, so they are neither sent nor proved again meanwhile. A fifth `StaleAccount`, as behind a parent that keeps expiring, is now [a setback](gateway-7-half-the-time-after-an-outage.md).

## Tried and wrong guesses

Only forgiving the rejections would have kept the children alive, and put a copy of the whole chain into the log every 2 s, with a new proof of each child every 60 blocks.

## Test

`children_outlast_a_control_that_holds_their_parent_and_stay_out_of_the_log` in [setbacks.rs](../../crates/gateway/machine/tests/rules/setbacks.rs). It failed before the fix.

## Cost

After a control is lifted the children commit a proof and a block later than their parent. The parent still takes one proof every 2 s while it is stopped.
