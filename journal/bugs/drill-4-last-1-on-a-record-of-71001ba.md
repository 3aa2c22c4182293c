# drill-4: a resume drops a freeze that 71001ba recorded

**Found by** a model that tested restores and resumes.

**How it showed.** As [last-1](last-1-second-folder-makes-a-resume-drop-a-freeze.md), with the first freeze ordered before the upgrade.

**Cause.** Such a record names no block, and the resume took that for a block that is kept.

**Fix.** It counts as lost, so the record's restrictions are ordered again.

**Test.** `a_resume_keeps_a_lost_control_whose_block_an_earlier_release_did_not_record` fails without the fix.

**Cost.** A folder that has not read the controls since the upgrade imposes its freezes again, if another copy has lifted them further back than the resume can read, as under last-1. `tally control show` brings its record up to date.
