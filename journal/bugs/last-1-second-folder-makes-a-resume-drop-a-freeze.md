# last-1: a control from a second folder makes the resume drop a freeze

**Found by** a model that tested the last fixes to the operator's commands.

**How it showed.** One folder froze an account, and the replicas were rolled back to before that. A second copy of the folder, which had seen nothing, froze another account.
The first folder then found the loss and resumed, and its own freeze was gone.

**Cause.** Both controls had the same serial, as each folder counted on from the ledger that it saw. The ledger ignored the first when it was ordered again.
A serial says that a ledger's controls are *later* than the record. It does not say that they *include* it.

**Fix** (`ControlRecord::after_loss`). The record now names the block in which it first saw its controls, and the resume asks the disks for that block.
If they have it, all is as before. If not, the record's restrictions are also ordered under the newest serials. What lifts a restriction keeps its old serial, so it never undoes a later freeze.

**Tried and wrong guesses.**
- [Serials from the date](last-2-resume-lifts-a-later-freeze.md) were expected to mend this too. They make it certain: the second folder's serial is then always the higher.
- The folder already remembers the last block that it saw. That block is too new for this: it can be lost while another folder's unfreeze, from just before it, is kept.
- One serial for each account in the ledger would merge any two histories exactly. It needs a new directive and a new checkpoint format, and no freeze could be ordered until every node had them. We did not build it.

**Two ceilings.** At first the resuming folder's ceiling won even over a later and lower one, which loosened a control. The resume now asks the kept disks for the ceiling at their logs' ends, and the lower holds.
`a_resume_does_not_raise_a_ceiling_that_another_folder_set_after_the_rollback` fails without that. It costs one more replay of each log.

**A later unfreeze** (`lifted_after`). A lost freeze or `permits on` was imposed again even if the other folder had lifted it later. The kept ledger's state cannot show that: an account that was unfrozen is like one that never was frozen.
If the kept ledger's serial is above the folder's, the replicas now read their blocks backwards for controls, skipping every batch, and what was last lifted stays lifted. `a_lost_restriction_yields_to_another_folders_later_lifting` fails without it.
Stopping at the first old serial was ruled out, since an earlier resume orders old serials again in late blocks.

**What remains.** The search ends after 10 s, or at a block that cannot be read, and the restriction then holds. With no end it could keep a stopped network waiting for hours on a store, for a freeze that one command lifts.
`a_lost_freeze_yields_to_a_later_unfreeze_however_far_back_that_is` is expected to fail.

**Tests.** `a_resume_keeps_what_each_folder_ordered_on_either_side_of_a_rollback` fails without the fix. `a_resume_undoes_nothing_that_another_folder_ordered_later_in_blocks_that_are_kept` guards the other side.

**Cost.** One more read of a block when the controls have changed. `keys.json` gains that block's height and hash.
