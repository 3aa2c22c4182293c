# Accepted payments on a link that narrows

## The problem

[larch-4](bugs/larch-4-accepted-ignores-the-queue-for-the-log.md) was thought to be down to its limit: a link that cannot carry the accepted payments in their time. Nobody had measured that.
Its script now narrows each gateway's way to the replicas to 1 Mbit/s once about 200 payments of 30 kB are accepted. The links need 25 s for them. With 75 s to live, 158 of 208 expired.

It was a livelock. The leader's credit is megabytes, so batches queued on the link for longer than a proof's 7.5 s. Each arrived too old, was proved again, and joined the same queue.

## The change

Both rules apply only while the last batch was stored, or the oldest has waited, over 0.3 s:

1. No more is under way than the log stored in the last 2 s, or 64 KiB. That holds the link's queue to 2 s, and doubles with each round trip when the link recovers.
2. A proof that would be too old after twice that wait is made again before it is sent. Otherwise the first in the gateway's own queue is always the one that is about to expire.

Neither was measured without the other. We first meant to count the bytes by when their batches were made, as the obstacle to promises does. That window would shrink to nothing behind a log that merely takes over a second to store.

| Expired, of those accepted | Before | After |
|---|---|---|
| The machine's test: 30 s of sending, 60 s to live | 216 of 300 | 0 |
| Real processes, 75 s to live | 158 of 208 | 0 of 187, 0 of 176, 0 of 164 |
| 40 s | Not run | **187 of 208, 135 of 208** |
| 15 s, in which the links can carry about 110 | 190 of 209 | 141 of 208 |

Each figure is one run, on a machine with a load average near 200.

## What is left

The runs with 40 s should have lost none. Counting the bytes of each connection showed why they did. A batch of up to 480 kB, made just before the link narrowed, needs 4 s. The gateway sees no progress until a whole batch is taken,
so after 2 s it calls the route stalled and sends everything again through another replica. The abandoned bytes still cross the link, so that route stalls too. This wasted the link for about 25 s.

[Giving a new route the backlog only as it stores it](narrow-links-resending.patch) lost 82 of 152 and 6 of 128. The routes still changed every few seconds, since one batch is enough for that, so it stayed out.

## Judging a route by its progress

[This patch](narrow-links-progress.patch) stayed out, since it has not been shown to help real processes. It has three parts. We had expected the first to be enough.

1. A grant says how many bytes have reached the replica that was called, and the gateway sends in frames of 32 KiB so that the count moves. A route that answers has stalled only when the oldest batch has not grown for 2 s. A silent one is left as before.
2. A batch that took 8 s counted as stored "in the last 2 s", so the next was as large and outlived its proofs too. Now only its share counts.
3. One small batch that was stored within 0.3 s lifted the limit, and 1.8 MB left at once. Now the limit holds for 2 s after any late batch.

In the machine's test world, 104 accepted payments of 30.6 kB need 25.5 s of the link. The route never changed in these runs. That world was not run without part 1.

| Expired of 104, by how many are proved at once | 1 | 16 | 24 | 32 | 104 |
|---|---|---|---|---|---|
| Part 1, 40 s to live | 0 | 0 | Not run | 102 | 103 |
| Parts 1 and 2, 40 s | 0 | 0 | 15 | 61 | 0, with 55 s |
| All three, 40 s | 0 | 0 | 0 | 0 | 0, with 55 s |

The last case was given 55 s after the first row's run, since its first 2 MiB leave before any batch is late, and waste 17 s. No part prevents that. It would take a slow start, which every burst would pay for.

On real processes with 40 s to live, **84 of 208 expired without the patch, and 84 of 202 with parts 1 and 2**. Each is one run, at a load average in the hundreds. Why the second lost so many was not traced.

With all three parts the machine's rule tests pass. Two runs on real processes gave no verdict on an overloaded machine. All of the simulator's scenes and 21 end-to-end tests of gateways, offers and promises passed with parts 1 and 2, and have yet to with part 3.

Two cases would still send a batch again while it arrives: a link under 16 kB/s, which brings no frame in 2 s, and blocks stretched to over 0.5 s, since only a block's close brings a grant meanwhile. Both come from reading the code.

## What no way of sending can save

A gateway that sends each payment whole must lose some if, for any deadline, the bytes of its accepted payments that are due by then exceed what the link carries until then. It also loses a payment that alone needs the link for longer than a proof lives: 7.5 s, or 940 kB at 1 Mbit/s.

The script of larch-4 is of the first kind. About 208 payments of 30.6 kB need 25 s of two links and have 15 s, so at least 85 expire. Its variant with 40 s is not.

The original case had the same bytes and time, on links that were narrow from the start. Once accepted, those payments could not all be carried either. But they need not have been accepted, so a design could save that case. A job now crosses the same link to the replicas before it is accepted. In two runs of the original script, one with parts 1 and 2, all 240 heard `POOL_FULL` and none was accepted, which shows nothing about expiry.

The bound is on sending payments whole. The replicas already hold these intents, so a batch could name them by id, at a few hundred bytes each. That would be a new kind of entry, and only a link too narrow for the proofs would defeat it.

## What it costs

After a stall of over 2 s, new batches start again from 64 KiB for each round trip. We measured that in the test world, with 8,000 payments a second and a log that stops for 3 s. The test is in the patch, and the first rule was switched off for the comparison.

| The log stores in | 2 ms | 70 ms | 150 ms | 400 ms |
|---|---|---|---|---|
| Caught up without the rule, after | 255 ms | 255 ms | 380 ms | 505 ms |
| With it | 255 ms | 255 ms | 505 ms | 880 ms |

So it costs nothing that blocks of 125 ms can show while the log stores within 70 ms, and about one such round trip when it is further away. The batches from before the stall are stored first, and they count towards the limit. Parts 2 and 3 of the patch changed none of these times.
