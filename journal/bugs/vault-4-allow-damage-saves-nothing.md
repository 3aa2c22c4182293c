# vault-4: `--allow-damage` saves nothing if the last block is the damaged one

**Found by** a model that tested the fixes to backups and damage.

**How it showed.** With the catalog's last slot damaged, `backup save --allow-damage` failed before it copied anything.

**Cause.** The backup's name was read from that block's header.

**Fix.** The height comes from the list of held blocks. The chain is the latest that the last block, the checkpoint or the log shows.

**Test.** `a_replica_whose_last_block_is_damaged_is_saved_if_damage_is_allowed`, which fails on the program before the fix.

**Cost.** None.
