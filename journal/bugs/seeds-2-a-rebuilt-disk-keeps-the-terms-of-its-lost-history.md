# seeds-2: a rebuilt disk kept the terms of its lost history, and a resume dropped a payment

A model that ran the recovery simulation on new seeds found it: 4102561 of `no_rollback_of_a_notarized_block_is_served`, at ee61b4b1. It was not shown on real processes.

**How it showed.** An unnoticed rollback had left two histories. Three of five disks had the short one, whose block 8 held a payment. One of them was damaged, set its log aside, and took a checkpoint from the long one.
A resume should then have refused, since no disk held every payment. It went on from the rebuilt disk, replaced nobody, and the payment was gone.

**Cause.** The machine's, not the simulation's. The rebuilt disk's record still listed the short history's terms. It had yet to fetch block 8, so the resume compared by terms, and took the long history for a continuation of the short one.
Two other disks held the long history's block 8, but each disk was compared with the source alone.

**Fix.**

- A disk forgets its terms along with its blocks: when its log is set aside, and when it starts with none.
- A damaged disk whose terms already show another history is not admitted. Its terms used to keep it out after its admission, and forgetting them must not let it in.
- A resume does not keep a disk if another that it keeps has a different block in the place of its newest. This covers records that 0.5.0 left with such terms.

**Left open, by reading.** In the simulation a disk with blocks never takes another history's checkpoint. If a real one does, with no running peer to contradict it, its terms are stale too. The last rule then helps only if some disk holds the block in question.

**Tests.** `a_disk_that_is_rebuilt_forgets_the_terms_of_the_blocks_that_it_has_lost`, `a_damaged_disk_that_is_known_to_be_of_another_history_stays_out` and `terms_do_not_outweigh_a_block_that_another_disk_of_that_history_holds`. Each failed without the fix. The seed passes at ee61b4b1 with the first two rules alone.

**Cost.** Like an emptied disk, a rebuilt one learns the old terms from its peers once it runs. Until then, a resume can compare it only by its blocks.
