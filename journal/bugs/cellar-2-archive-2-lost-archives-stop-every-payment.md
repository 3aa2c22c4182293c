# cellar-2: after every archive was lost, no new block had a path, so nothing was proved

This was the known issue archive-2. A model that tested the ledger's files and mirrors found its cause.

**How it showed.** With `archive/` deleted on every replica, the replicas served, but a restarted dispatcher waited
for a block for good. The path of the block before the tip was refused with "block 1 is not here yet".

**Cause.** A block's path holds the roots of the older subtrees. The archive worked those out from old headers, which
were gone. The ledger's state has the same roots, but the archive was given them only with blocks fetched from a peer.

**Fix.** Each applied block carries the peaks under its chain root to the archive, which checks them against the
header. Giving them at each start and each install would have taken several places, for replicas and mirrors. This
takes one, and also mends an archive that is already in this state, from its next block on.

**What remains.** A read that needs a lost block, such as a mailbox from position 0, is still refused. Any other
answer could leave out notes.

**Test.** `a_new_block_has_a_path_once_every_archive_is_deleted`.

**Cost.** For each block, one hash and one look in a cache for each set bit of its height.
