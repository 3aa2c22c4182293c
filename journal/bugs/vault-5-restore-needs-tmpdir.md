# vault-5: a restore fails without a writable `TMPDIR`

**Found by** a model that tested the fixes to backups and damage.

**How it showed.** `backup restore --store` of a whole backup failed with "cannot make a folder in TMPDIR". 71001ba restored it.

**Cause.** The new check of a saved log opens a copy of its index, and made that copy in `TMPDIR`.

**Fix.** The copy is made in the folder that is being verified, which in a restore is the data folder. A restore that is cut off empties that folder when it is repeated.

**Test.** `a_restore_needs_no_temporary_folder`, which failed before the fix.

**Cost.** None.
