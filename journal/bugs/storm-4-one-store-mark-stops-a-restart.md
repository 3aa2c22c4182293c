# storm-4: one flipped bit in `store-mark` keeps a restarted network down

**Found by** a model that tested the servers under faults.

**How it showed.** Every replica was killed, and one's `data/store-mark` damaged. None served until an operator touched `start-without-store`.

**Cause.** That replica took its store for another, and waited for the right one as a witness. The others waited for its answer.

**Fix.** The mark has a checked copy: see [vault-1](vault-1-unreadable-chain-label-crash-loop.md).

**What remains.** A replica whose store is really gone still holds up a full restart, with the alarm that names the step. Its store may be the only witness of a rollback, and a deleted one looks like one that is not mounted yet.

**Test.** `a_damaged_mark_or_list_of_segments_stops_no_start_and_no_backup`. The find's script now serves after 1.2 s.
A deleted checkpoint held up a restart in the same way, and now counts as damage: `one_deleted_checkpoint_does_not_keep_the_others_down_after_all_restart`.

**Cost.** None.
