# One stream of events

## The problem

A shop was posted only the money that came in. It learned of a failed payment only from the call that made it, and of an abandoned order only by asking for each id. A refunded order read `paid`.
A cursor must hold on both servers of a pair, on a backup and after a restore, as that of `/v1/incoming` does. That one holds because the ledger fixes it. But no transaction names an expiry.

## Options

| Option | Verdict |
|---|---|
| Each file appends every event to a table | Simple, but its cursors hold on that file only. It adds a write to each sale, and an old file has no past |
| Send that table to the partner | A second replicated log beside the requests, with its own rules for backups and partings |
| Derive everything, and order it by date | A late payment must then wait until the expiries before it are judged, which takes a sync and two gateways' listings. Blocks can also be dated wrongly |
| **Derive what transactions did, log only the ends of requests, and keep a place in each** | Built |

A transaction's events are its rows of the statement and then its voids. The voids are read from its stored record, so the file's format did not change, and a file of any release has its whole past.
The log's two tables are made when events are first asked for, and follow `made_requests` by row. A wallet that never asks pays nothing.

A loss of blocks is an event, since the cursor names the chain that its reader knows. So the webhook of events keeps nothing but a cursor, where that of payments needs a second file and a call between partners.
It saves its first cursor before its first post. Otherwise a post that was booked and never answered could be lost with no word.

## The wrong guess

An ending's place is its own date, so both files agree. A file that learns of one after it has shown later ones puts it behind those. I thought that this left a gap of milliseconds: the leader would have to fail between showing it and the reader's next call.

The random test of pairs lost an event at seed 14, because its reader lags. For a slow reader the gap is as long as its lag. Two repairs were thought through and dropped:

- A follower places what it learns late at the present date. That misses the endings that it had logged before it was killed.
- Another file's cursor goes back by a minute. That is a guess, and a parting can be longer.

Now a cursor that may have passed something also holds the last place that was sure, and the run that took it further. Any other run goes back to that place. A pair that is whole gives no such cursor, so it repeats nothing. The test then passed 400 seeds.

## Idle waits

Each wait on `/v1/incoming` heard every event of the wallet, and read the file after each transaction. Now one task hears them, and wakes a list's waiters only if it may have grown.
With 1,000 waits beside 5,000 payments out each second, on 32 quiet cores, one run each:

| | The server's CPU for each payment | Payments' p50 / p99, ms |
|---|---|---|
| Before | 442 µs | 576 / 748 |
| After | 132 µs | 411 / 565 |

## Left open

- A withdrawal by a device outside the pair names only a hash of the id. Finding the request would take a random index over all of them.
- A follower that is seconds behind can place a request earlier than its leader did, if a revocable payment of it was taken back after its expiry. No test reaches that.
- The log's tables have page checksums, but are not among the counted ones.
