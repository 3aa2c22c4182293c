# Long chains were promised more than their share could prove

## Found by

A model that tested gateways and the pool, on real processes.

## How it showed

In a pool of 50 proofs a second, 100 accounts each sent a chain of ten with 40 s to live, and 3,000 other payments followed. About 205 of the 940 that heard `accepted` expired. 1c8e7297 and 71001ba lose some too.

## Cause

A heavy account's payments have places that are still to come, and any number of jobs can arrive before then and go ahead. The longest wait took every other turn for granted, but that was only an upper limit: a light job with an earlier place went first.
Nor did a quote count the promised jobs behind it. Falling due gave them the pool for the last fifth of their time, which was too little.

## Fix

The dispatcher's `promises.rs` (since replaced by [the line](../../crates/pool/dispatch/src/machine/promised.rs)) now gives the share that it quotes:

- Promised heavy payments take every other turn, whatever their places, once that would only just prove them all before the first is due.
- A heavy payment's longest wait counts the light jobs ahead, and two turns for every heavy job in the queue. Unpromised ones count too, since a burst is quoted before any of it is promised.
- A light payment's longest wait counts the heavy jobs that may then pass it, which at most doubles it.

| The finder's script, one run each | Heard `accepted` | Of those, expired |
|---|---|---|
| 5a1d0032 | 1,000 | 228 |
| With the fix | 816 | **0** |
| The same, with one later payment from each account | 816 | **0** |
| With [chains-1](chains-1-promises-count-on-jobs-running-out-of-time.md) mended too, on a busier machine | 697 | **0** |
| At 10 proofs a second | 134 of 200 | **0** |

## Tried and wrong guesses

Counting every heavy job in the queue, with no change to the turns, was tried first. The test still had all 1,000 promised, and 2 dropped. No quote can count a burst that has yet to come.

## Test

`long_chains_are_promised_no_more_than_their_share_can_prove` and `no_promise_is_broken_when_bursts_follow_long_chains` in [promises.rs](../../crates/pool/dispatch/tests/machine/promises.rs) fail without the fix. The second lost up to 340.
A trial with random bursts of chains then found [chains-1](chains-1-promises-count-on-jobs-running-out-of-time.md).

## Cost

While heavy accounts have more queued than half the pool proves in a payment's time, no account's fifth payment hears `accepted`. Beside many heavy jobs, other payments hear it only up to half the wait that they otherwise would. They keep their places, and their callers stay.
