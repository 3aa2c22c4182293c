# nettle-4: `backup save` was refused for good once old blocks were given up

**Found by** a model that tested the operator's tools.

**How it showed.** After `resume --give-up-old-blocks`, every replica's save said that it "has yet to fetch some old blocks". Saving a new backup is the manual's next step.

**Cause.** The check for gaps was older than given-up blocks, and wanted one stretch from block 0.

**Fix.** It asks only for the blocks that are still wanted, as the check of a backup does.

**Test.** `blocks_that_were_given_up_stay_so_through_a_rebuild_and_a_restore` now ends with a save.

**Cost.** None.
