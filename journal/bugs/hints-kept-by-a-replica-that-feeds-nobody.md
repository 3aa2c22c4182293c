# A replica that fed no gateway kept every hint of a lost race

[Heap profiles of a long run](../growing-memory.md#with-heap-profiles-for-fifty-minutes) showed one of three replicas gaining 0.6 MB a minute, all in buffers of `PutJobs` calls. No gateway took its blocks from that one.

Hints wait for the next cut, and a replica with no stream cuts nothing. So up to 4,096 stayed, and each kept the message that it had come in: 8 KiB here, and up to a bundle's megabyte in a surge. They would also have gone to the first stream, long after their races.

A block now drops them if there is no stream. The test is `a_replica_that_feeds_nobody_keeps_no_lost_race_past_a_block`, which asks whether the hint's bytes have been let go.
