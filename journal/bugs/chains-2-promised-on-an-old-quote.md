# A payment that was sent again was promised on an old quote

## Found by

A model that was mending [surge-8](surge-8-long-chains-are-promised-too-much.md), and gave the dispatcher random bursts whose refused jobs asked again. In 35 of 500 runs a promised job was dropped.

## How it showed

On real processes, with no fault and a pool of 10 proofs a second, 111 accounts each sent four payments with 30 s to live. Those that heard `POOL_FULL` asked again each second, and about 70 then heard `accepted`.
On 5a1d0032, 7 to 11 of those expired in four runs. In a fifth, on a busier machine, none did.

## Cause

A gateway judges a job by what remains of its last quote, so one that was a little too long comes to fit. But an account's later jobs have places that are still to come, and [only a promise](tide-3-short-chains-are-promised-too-much.md) keeps others from passing them. Those that got none had been passed since their quotes.

## Fix

If a job's place is still to come and its longest wait does not fit, that wait is quoted as at least all of its time, which never comes to fit (since replaced by [the line](../../crates/pool/dispatch/src/machine/promised.rs)).

## Test

`no_promise_is_made_on_an_old_quote_that_later_jobs_have_passed` in [promises.rs](../../crates/pool/dispatch/tests/machine/promises.rs) lost 20 without the fix. With it, none of the random runs dropped a promised job, and none expired in five runs on real processes.

## Cost

Such a job's caller stays until it commits, unless the pool quotes it anew. More patience was a way round this, and [a bug](ferry-3-raised-patience-is-promised-on-an-old-quote.md). In the runs above about 36 heard `accepted` when they asked again, and not 70.
