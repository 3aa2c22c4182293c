# larch-4: payments that queued for the log heard `accepted`, and expired

**This is fixed for a promise that is made while the queue stands. It is narrowed for one that was made before: [see what is left](../narrow-links.md).**

## Found by

A model that tested the core under faults. Release 0.5.0 has it too.

## How it showed

Each gateway reached the replicas over 1 Mbit/s, and nothing failed. 1,010 payments of 6 kB with 15 s to live came at once. 900 heard `accepted` with a wait of 200 ms, and 667 of them expired.

## Cause

A promise counted only the pool's queue. A job that was proved and waited for the log seemed to have no wait, and heard `accepted` after a second just because the log was slow.

## Fix

A standing queue for the log is now one of the obstacles to `accepted`. It stands when, for 0.3 s, more bytes have waited for a batch or in unstored ones than the log took from this gateway in the last 2 s, and over 64 KiB. Only batches that were also made in those 2 s count as taken, so one large batch that was slow shows no speed.
Senders hear that their jobs are queued, since silence would have them send copies through a second gateway. In the case above nobody heard `accepted` any more.

| Option that was not built | Why not |
|---|---|
| Promise if the bytes ahead fit the job's time | Smaller jobs pass it, and a proof that grows old in the queue starts again at the back. That needs a line like the pool's |
| Go by the age of the oldest waiting job | A change of leader would stop promises for a few small jobs that need no time |

## What is open

A job that is promised for its wait in the pool, before the queue for the log stands, has no place ahead of others in that queue. The gateway does not know the link's rate until it has filled it.
With the same rush and 9 slots in place of 200, 1 of 310 accepted payments expired, in one run on a very busy machine. With 14 and 30 slots, none of 195 and of 98 did.
With 16 slots and 240 payments to 250 payees each, all sent at once, 199 of 208 did. That was the case of its first script.
Giving promised jobs the credit first, and booking their bytes against the link's rate, was not tried, for want of time. [The known issues](../../docs/known-issues.md) lead to its test.

## A second attempt

Another model built the rule by age: no promise while the oldest job's wait for a batch and the oldest unstored batch's add up to over 0.5 s, nor of a job that is on its way into the log. Calls stayed open meanwhile. It too gave no `accepted` in the first case, in two runs, and it too left the open one: 199 of 208 expired, and none over wide links. So it was dropped.

It differed in one case of the gateway's test world. After a rush of 3.3 MB into an idle log that is wide but takes 0.3 s to store, it promised each of the next 100 payments in the pool's queue. The rule by bytes refused at least one, as queued.

On top of it, every promise was held back for a second, so that the first proofs could show the queue. With 300 payments of 11 kB in the test world:

| Accepted, and of those expired | Promised at once | After a second |
|---|---|---|
| The first proofs come at once | 219, 213 | 0, 0 |
| All proofs come after 3 s, and the link narrows meanwhile | 300, 299 | 300, 299 |

That stayed out too. It closes only the first case, it keeps every phone of a surge for a second with no fault, and 87 of the gateway's tests fail with it.

## Test

`nothing_is_accepted_while_proved_jobs_queue_for_the_log` in [quotes.rs](../../crates/gateway/machine/tests/rules/quotes.rs).

## Cost

Phones stay online while the log is over 2 s behind, also those that would have been in time: of 121 such payments, which needed 3 s of the links, none heard `accepted`. The share of promises in `workloads/surge.toml` was not measured.
