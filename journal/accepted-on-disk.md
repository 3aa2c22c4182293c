# "Accepted" on the gateway's disk

## The problem

An accepted job lived in the memory of its gateway and of [one standby](standby.md). When both lost power together, 1,215 accepted payments were lost.

## Options

Only the last was built, so the others have reasons and no numbers.

| Option | Verdict |
|---|---|
| Put the job in the replicas' log | It outlives any disk, but nothing could be accepted in an outage of the ledger, and witnesses would stay in the archive |
| Write it at the standby too | It also covers one lost disk together with a restart, for twice the writes and a second sync before the answer |
| One growing file | It needs rules for a torn end and for compaction |
| **A file for each group of promised jobs** | It is written once, by the atomic write that every node has, and deleted when its jobs have ended. Damage costs one group |

A calm payment is never promised, so it writes nothing. A standby that takes a job up writes it to its own journal.

A segment carries the chain clock and no date, since a machine may come back with a wrong one. So a restart gives a job no new patience, and it keeps its place in the queue.
The table keeps only the ids of unwritten jobs, so a hung disk costs no memory.

## Accepted payments at a leap

[A check](independent-check-8.md) counted 5,520 accepted payments that did not commit, in two runs that each had a leap of the chain clock.
The guarantees say that a leap expires every payment under way, accepted ones too, and the journal does not change that: the deadline is signed, and the ledger refuses it.
So an expiry at a leap breaks no documented promise. That all 5,520 were such expiries is still not shown, as they were not traced one by one.

## Not measured

The cost of the writes in a full surge, and a real loss of power. The tests kill processes, and the simulation drops the write that is under way.
