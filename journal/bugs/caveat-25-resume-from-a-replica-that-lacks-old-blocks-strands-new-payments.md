# caveat-25: after a resume with a hole in the old blocks, new wallets never see their payments

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** Two machines were lost while the third still fetched old blocks. After the resume payments committed, and a new wallet could never list them: "block 19 is not here yet".

**Cause.** A mailbox is listed from position 0, any gap refuses the listing, and nothing ever gave a gap up. The resume did not look for gaps.

**Fix.** A resume names the blocks that every disk lacks, and refuses, since a backup may still have them. With `--give-up-old-blocks` it has every replica record them. Listings then pass those heights, and leave out earlier notes whose paths needed their hashes, which nobody could claim.

**Options.** Passing a gap once no peer fills it needs no operator, but one fault of a shared store makes every replica miss the same blocks for a while, and wallets never look back. Learning the heights from peers would let one stolen replica make the others omit notes. A directive would reach every node, but needs a new release of every checker.

**The second round.** The first fix let listings pass, and nothing else. The replicas kept their alarm and made no backups, and an emptied replica never learnt of the hole ([alder-1](alder-1-rebuilt-replicas-lose-every-block-before-a-given-up-hole.md)). Now alarms, backups, their check and restores all go by the blocks that are *awaited*, and a backup holds the list. Replicas still ask each other for the others every 2 s, in case a backup turns up.

**The check that had been taken out.** With every archive deleted, one replica never listed a new payment. We had supposed that the gaps ended at different heights. In fact a restart replays the blocks after the checkpoint, and goes on without those whose proofs no replica has kept, while the resume looked for gaps only up to the checkpoint. In one run every replica lacked 57 blocks, and the resume gave up 54. It now looks at the whole archive, and once more when every replica has replayed its log. The check is back.

**The audit** still fails at the hole, and now says that the block was given up. It replays from genesis, and the state after the hole depends on the transactions in it, so no audit can pass without taking that state on trust.

**What remains** is [canal-1](canal-1-giving-up-old-blocks-freezes-every-account-that-used-them.md).

**Test.** `a_resume_goes_on_without_old_blocks_only_when_it_is_told_to`, `blocks_that_were_given_up_stay_so_through_a_rebuild_and_a_restore`, and `a_listing_passes_a_gap_once_all_of_it_is_given_up_and_names_only_notes_that_have_paths`.

**Cost.** One read of a lock for each listing. A resume with a hole needs the option, and waits for every replica to catch up.
