# alder-1: after a hole is given up, rebuilt replicas lose every block before it

**Found by** a model that tested the fixes of 0.6.0. No release has the option.

**How it showed.** After `resume --give-up-old-blocks`, each replica was emptied in turn. None fetched a block from before the hole, and new payments could not be listed.

**Cause.** A gap is filled from the top, and each block is checked against the one above, so a fetch ended at the hole. The list of given-up heights went with the disk.

**Fix.** A replica or a mirror that no peer can help asks them all what was given up, and takes what more than half of them name. Under such a hole it takes a peer's block that has a proof, and that fits its chain tree if that has the hash, and checks the rest against that. A resume tells every replica of the earlier holes again.

**Options.** One peer's word would let a stolen replica make others omit notes. A hash from the resume would pin the block under the hole, but a second hole or a block that comes back would need another. So a stolen replica can give a rebuilt one the old blocks of a lost chain, if there was one at those heights. Wallets refuse their paths.

**Test.** `blocks_that_were_given_up_stay_so_through_a_rebuild_and_a_restore`, and `blocks_are_given_up_only_on_the_word_of_most_peers`.

**Cost.** A call to each peer every 2 s while blocks are awaited in vain. Of three replicas, a rebuilt one needs both others once.
