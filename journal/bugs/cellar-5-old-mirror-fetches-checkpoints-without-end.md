# cellar-5: a mirror with an old disk fetched checkpoints without end

A model that tested the ledger's files and mirrors found it, in 0.5.0.

**How it showed.** With the store down, a mirror whose last block had left the replicas' disks fetched and threw away 26 checkpoints in 40 s, and never served.

**Cause.** Only after the fetch did it ask for the header at its own height, to see that its blocks were of the same chain. That header was in the store.

**Fix.** It asks for the block's hash with the new call `BlockHash`, which a replica answers from the chain tree on its disk. It asks before the fetch, so that a replica
which cannot tell costs no checkpoint, and again after it, in case of a restore meanwhile. Tries are 2 s apart. It never discards its data for want of an answer, or a busy replica would wipe mirrors.

**Test.** `a_mirror_whose_last_block_no_replica_can_read_serves_from_a_checkpoint`.

**Cost.** A replica of 0.5.0 does not know the call, so an upgraded mirror that has blocks replays the rest from such a replica and takes no checkpoint.
