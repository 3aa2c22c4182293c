# admin-1: a repeated `replicas move` writes a folder that cannot start

**Found by** a model that tested the operator's tools. 71001ba has it.

**How it showed.** A move was killed between writing a new key and ordering its charter. The repeat exited 0, and the replica refused its own key at every start.

**Cause.** The move kept the member's key if the folder had *any* key. `replicas add` already asked whether the charter names it.

**Fix.** Both use one check, `folder_with_key`, against the charter that is being changed.

**Test.** `a_move_does_not_keep_a_key_that_no_charter_names` fails without it. It leaves the key by a cut-off `credential replace`, which the report had only reasoned about.

**Cost.** None.
