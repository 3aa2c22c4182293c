# storm-4: one flipped bit in `store-mark` keeps a restarted network down

**Found by** a model that tested the servers under faults.

**How it showed.** Every replica was killed, and one's `data/store-mark` damaged. None served until an operator touched `start-without-store`.

**Cause.** That replica took its store for another, and waited for the right one as a witness. The others waited for its answer.

**Fix.** The mark has a checked copy: see [vault-1](vault-1-unreadable-chain-label-crash-loop.md).

**What remains, and why it must.** A replica whose store is really gone still holds up a full restart, with the alarm that names the step. Take two networks:

1. All replicas stop, and one's store is deleted.
2. That replica makes one more backup, before the others' turns. All are rolled back to where the first network stopped, and that store is not mounted yet.

Every file and store that the replicas can read is the same in both. The second must not serve, since its store will show a loss, so the first cannot either. A time limit or a majority of the stores would only serve the second too.
Gateways cannot vouch for the first, since they may have gone back as well. The one thing that differs is what the operator knows, and `start-without-store` says that.

**Test.** `a_damaged_mark_or_list_of_segments_stops_no_start_and_no_backup`. The find's script now serves after 1.2 s.
A deleted checkpoint held up a restart in the same way, and now counts as damage: `one_deleted_checkpoint_does_not_keep_the_others_down_after_all_restart`.
For what remains, `test_one_lost_store_keeps_no_restarted_network_down` in [test_servers.py](../../tests/known-issues/test_servers.py) is expected to fail.

**Cost.** None.
