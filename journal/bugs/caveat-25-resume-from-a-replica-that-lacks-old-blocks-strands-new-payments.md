# caveat-25: after a resume with a hole in the old blocks, new wallets never see their payments

**Found by** a model that tested the manual's limits and warnings.

**How it showed.** Two machines were lost while the third still fetched old blocks. After the resume payments committed, and a new wallet could never list them: "block 19 is not here yet".

**Cause.** A mailbox is listed from position 0, any gap refuses the listing, and nothing ever gave a gap up. The resume did not look for gaps.

**Fix.** A resume names the blocks that every disk lacks, and refuses, since a backup may still have them. With `--give-up-old-blocks` it has every replica record them. Listings then pass those heights, and leave out earlier notes whose paths needed their hashes, which nobody could claim.

**Options.** Passing a gap once no peer fills it needs no operator, but one fault of a shared store makes every replica miss the same blocks for a while, and wallets never look back. Learning the heights from peers would let one stolen replica make the others omit notes. A directive would reach every node, but needs a new release of every checker.

**What remains.** The replicas still count the blocks as missing. So their alarm stays, they make no backups of their own, and an audit fails at the hole. A mirror, or a replica that is emptied later, refuses such listings until another resume tells it, which for a mirror is never. Wallets are told that blocks were lost, but not which notes were left out.

**A case that still fails.** With copies of one survivor, as the manual has it, a new wallet sees its payment: the known issue's case checks that. But the end-to-end test, which deletes every archive, first also asked each replica for the payment and its mailbox, and one never answered. That check was taken out, and the cause was not found. We suppose that their gaps ended at different heights, and that a replica cannot fetch the blocks between from a peer with a hole.

**Test.** `a_resume_goes_on_without_old_blocks_only_when_it_is_told_to`, and `a_listing_passes_a_gap_once_all_of_it_is_given_up_and_names_only_notes_that_have_paths`.

**Cost.** One read of a lock for each listing. A resume with a hole needs the option.
