# cellar-9: a new mirror forgot every block that it had fetched

A model that tested the ledger's files and mirrors found it, in 0.5.0.

**How it showed.** A new mirror on a chain larger than `mirror_block_bytes` filled its disk with old blocks, and then served none from before its start.

**Cause.** It marked each closed segment with the tip at that time. So a segment of old blocks counted as holding the newest, and deleting it forgot every block up to there.

**Fix.** The archive notes each segment's highest block as it is written, and the mirror deletes by that. The first deletion also ends the fetching of older blocks, and closes
the segments that those were written to. A segment is deleted no sooner than the look after the one that first found it closed.

**Test.** `segments_of_fetched_blocks_count_as_old_and_are_closed_once_blocks_are_deleted`.

**Cost.** A mirror may be over its allowance for 2 s longer.
