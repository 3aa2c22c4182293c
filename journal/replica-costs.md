# What a replica spends, and how long a close takes

## The problem

At the evening peak a replica of release 0.1.0 took 1.5 to 1.9 cores ([several-machines.md](several-machines.md)), mostly in waking
threads. Every batch was a call, a task, a check on a pool of threads, a proposal, two syncs on each replica, and a second check on
the leader. And the time from a close to its proof is in every payment's wait.

## The floor

For 17,000 transactions of 400 bytes a second, a replica must decrypt, hash, checksum and write 7 MB/s, about 0.02 cores, and
update the state. Everything else is a cost for each batch or for each write, so the way down is to have fewer of those.
A close needs one sync and one and a half round trips before a follower knows it committed, and then the ledger's time.
The leader's signature reaches that follower at about the same moment.

## Changes

Measured with three replicas alone, three streams of made-up batches and a subscriber on each replica. The machine was
shared, with a load of 20 to 80 on 32 cores, so trust the CPU and the counts, and no latency but the syncs', which alternated.

| Change | Before | After |
|---|---|---|
| A stream in place of a call for each batch, checks in line and once on the leader, writes gathered for 25 ms, no 5 ms election timer and no thread for closes | Not measured apart | Leader 0.60 to 0.68 cores and follower 0.40 to 0.52, with a batch every 5 ms from each stream. Of that 0.2 to 0.25 is the ledger |
| 2 runtime threads in place of 32 | 1,723 wake-ups a second on the leader's runtime | 1,058. The CPU was within the noise |
| Payloads and index synced side by side (two files, 90 kB and 600 bytes, alone) | Median 2.1 and 2.7 ms | 1.4 and 1.6 ms; one file alone takes 1.3 and 1.5 |
| Writes gathered for 50 ms, answered appends count as heartbeats, status on events | A follower's log threads: 0.047 cores, 447 wake-ups a second | 0.033 and 291. No change that we could see in the runtime |
| A batch every 16 ms from each gateway in place of every 2 ms | Leader 0.71 cores, follower 0.45 | 0.41 and 0.32 |

The last is the largest, and is the gateway's to take. A batch gains nothing by arriving long before the close, so each grant
now says how long the block stays open.

In the quietest run, before the syncs were made parallel, a close reached the subscriber after a median of 11.3 ms: about 5 to
commit and 6 in the ledger.

With the real gateways, which now use that, the ledger's faster trees and four runtime threads, the three replicas took 122 µs
for each transaction at 0.4 of the evening peak. That was one run on the overloaded machine, and invalid for latency. Two thirds of it is
the runtime, which also answers the reads. At 50 transactions a second each replica takes about 0.07 cores.

## Not built

| Idea | Why not |
|---|---|
| Sign a block on storing its close, so that the signatures are the commit | Saves half a round trip. But a signature can be counted long after its signer and the leader have both forgotten the entry, which the rejoin gate's proof does not cover, and a replica could sign two headers at one height |
| Apply a block while its close is being synced | Hides at most the commit's time, and needs a ledger that can undo a block |
| Write the last batches just before the close | The gateways' last batches arrive only then |

## What the parallel syncs cost

The index can now name a payload that a power cut lost. The start already dropped such entries, as damage, and none of them was
acknowledged. It must now also sync the segments that a killed process wrote, and a failed sync drops its pages from the cache, so
that a restart does not read them back as stored.
