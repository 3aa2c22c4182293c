# vault-2: a save of an emptied replica deletes the only backup

**Found by** a model that tested the fixes to backups and damage.

**How it showed.** All disks were lost, and the replicas came up empty. The scheduled `backup save --keep 1` said "Saved backup 0", and deleted the backup that held the chain.

**Cause.** A backup of no blocks is whole, so verifying it before the pruning did not help. The pruning kept the one just saved in place of higher ones.

**Fix.** A save refuses a folder that has neither a block nor a log. It also never deletes a backup of a later block than its own, which covers a disk that was rolled back or is behind.

**Tried and wrong guesses.** Refusing every save of no blocks would be wrong: a young replica that was killed has its blocks in its log alone.

**Test.** `a_save_of_an_old_or_emptied_disk_deletes_no_later_backup`, which failed before the fix.

**Cost.** The folder holds one backup more than `--keep` until a later block is saved.
