# served-4: an unreadable sector in `data/last-block` keeps a replica from being saved

**Found by** a model that tested the last fixes to restoring. It is a sibling of [vault-1](vault-1-unreadable-chain-label-crash-loop.md), and 71001ba has no such file.

**How it showed.** Two disks of three were lost, and the survivor could not read that file. `backup save` failed, also with `--allow-damage`.

**Cause.** [The list of files that a replica does without](../../crates/ops/backup/src/save.rs) lacked it.

**Fix.** It is on the list.

**Test.** `a_replica_whose_note_of_its_last_block_is_unreadable_is_saved` fails without the fix.

**Cost.** None.
