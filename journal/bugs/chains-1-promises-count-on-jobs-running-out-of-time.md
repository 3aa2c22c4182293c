# Promises counted on other jobs running out of time

## Found by

A model that was mending [surge-8](surge-8-long-chains-are-promised-too-much.md), and gave the dispatcher random bursts of chains. In 8 of 400 runs a promised job was dropped.

## How it showed

On real processes, with no fault and a pool of 20 proofs a second, a burst of 700 payments had 12 s to live, and most of them expired. Of 500 more that came just afterwards, 492 heard `accepted` and 304 of those expired, as on 71001ba. Without the first burst, 136 heard it and none expired.

## Cause

The expected wait assumes that jobs go on leaving the queue unproved at the recent rate. For some seconds after a burst has expired, that rate is many times the pool's, and every quote is far too short. A light payment whose place had come was quoted no longest wait, so it was promised on that.

## Fix

Every queued job is quoted its longest wait, which counts only on proofs (since replaced by [the line](../../crates/pool/dispatch/src/machine/promised.rs)). The exception is deleted.

## Test

`no_promise_counts_on_more_jobs_running_out_of_time` in [promises.rs](../../crates/pool/dispatch/tests/machine/promises.rs) lost 191 without the fix. With it, none of 3,000 random runs dropped a promised job. On real processes 126 of the 500 heard `accepted`, and none expired.

## Cost

In a lasting overload, a patient payment behind many that will expire may not hear `accepted`, although it will commit. Where no job expires, the longest wait equals the expected one.
