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
The mend is for a grant to say how many bytes of the stream have arrived, or to cut batches into pieces. Neither was tried.

Even then the link bounds the promise. The replicas already hold these intents, so a batch could name them by id, at a few hundred bytes each. That would be a new kind of entry.

## What it costs

After a stall of over 2 s, new batches start again from 64 KiB for each round trip. That was not measured.
