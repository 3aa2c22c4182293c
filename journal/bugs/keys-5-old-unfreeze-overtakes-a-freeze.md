# keys-5: an old unfreeze overtakes a later freeze

**Found by** a model that tested the fixes to keys and controls. The [fix of last-2](last-2-resume-lifts-a-later-freeze.md) caused it.

**How it showed.** One folder froze and unfroze an account, and a second froze it again. The first resumed from an earlier backup and froze another account, and then resumed from a later backup. That lifted the second folder's freeze.

**Cause.** The record renumbered all its entries to the newest serial that it saw. Once serials came from the date, any control of that folder carried its old unfreeze past the freeze.

**Fix.** An entry that lifts a restriction keeps its serial, unless a command confirms it anew.

**Test.** `an_old_unfreeze_never_overtakes_a_freeze_that_its_folder_has_not_seen`, beside the two random searches.

**Cost.** If another folder froze and unfroze an account unseen, a resume from a backup between the two leaves it frozen.
