# Long chains are promised more than their share can prove

**Open.**

## Found by

A model that tested gateways and the pool, on real processes.

## How it shows

In a pool of 50 proofs a second, 100 accounts each sent a chain of ten with 40 s to live, and 3,000 other payments followed. About 205 of the 940 that heard `accepted` expired. 1c8e7297 and 71001ba lose some too.

## Cause

We infer that an early account's late nonces are quoted before the other chains come, whose earlier nonces then pass them. No quote counts the promised jobs behind it.

## Tried and wrong guesses

We had a heavy job's longest wait count every heavy job in the queue, and not only those ahead. The test below still had all 1,000 promised, and 2 dropped. So that was taken out.
Counting the light jobs ahead as well, or starting the rescue sooner, is left to try. The test loses far fewer than real processes do, so try a fix on those too.

## Test

`long_chains_are_promised_no_more_than_their_share_can_prove` in [promises.rs](../../crates/pool/dispatch/tests/machine/promises.rs) is expected to fail.
