# admin-6: a second resume, from a newer backup, voids the proofs of committed blocks

**Found by** a model that tested the operator's tools. The [fix of tools-3](tools-3-resume-voids-the-proofs-of-held-blocks.md) caused it, by lowering the ends of old keys.

**How it showed.** After a replica's key was replaced, the operator resumed from an old backup, and then from a newer one. Both exited 0. The audit then failed for good, and rebuilt replicas stalled.

**Cause.** The first resume ended the old keys at its short tip. The second raised that end only if the very next block had lost its proof. But a proof holds whichever two signatures came first, and two of the old keys were also in the new set.

**Fix** (`keep_blocks_proved`). No proof is sampled. Each kept disk gives the ends in its checkpoint's own charter, and a set lasts at least that long. One that no checkpoint has ended lasts past the newest block, until the resume's last step lowers it to the tip.

**Tried and wrong guesses.** Remembering the highest end in the operator's folder would mend this case. It would miss held replicas that made blocks past that end, which the tester then showed in one run of four.

**Test.** `a_second_resume_from_a_newer_backup_keeps_the_proofs_of_its_blocks` compares the end with a paid block's height, so no race of signatures decides it. It fails without the fix.

**Cost.** Keys that were replaced after the newest checkpoint proved blocks up to the resumed tip, until [steward-8](steward-8-resume-revives-replaced-replica-keys.md).
