# H13: gateways said `accepted` for 20 s with no block

## Found by

A model that read the project's record of earlier runs.

## How it showed

An outage of 18 s lost 66 of 8,868 payments that were accepted during it.

## Cause

The promise assumed that an outage would be short.

## Fix

Nobody hears `accepted` once a block is a second overdue. The job is still proved, and its caller hears that it is queued.

## Test

`in_an_outage_every_job_is_queued_and_the_pool_goes_on_proving` in [health.rs](../../crates/gateway/machine/tests/rules/health.rs).

## Cost

Phones stay online through an outage.
