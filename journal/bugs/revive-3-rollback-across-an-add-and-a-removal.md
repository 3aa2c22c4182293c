# revive-3: a replica that was rolled back across an add and a removal waited for good

**Found by** a model that tested the fixes to restoring and histories. 71001ba has it too.

**How it showed.** Replicas 3 and 4 were added, and 0 and 1 removed. Replica 2's whole folder was then put back from before that. It stayed silent, waiting for 0 and 1. With two such replicas of three, payments stopped.

**Cause.** The rejoin gate asks the voters that its log names, and the members by the charter at its start. Both were old. The newer charter arrived later, so the gate never asked a newcomer, and never learned of the removal.

**Fix.** The gate now follows the charter. Once that lacks a replica that the log names, the gate asks the charter's members too. Whose answers it needs still follows from the logs alone.

**Weighed.** Asking every newcomer at once is simpler. But after a rollback of all the first replicas with no removal, the gate would race the newcomers' witness of the loss, and some replicas would copy their log while others were held. Nobody waits in that case, so it is left as it was.

**Tests.** `newcomers_are_asked_once_a_member_is_gone_and_it_is_still_awaited` in [the gate's tests](../../crates/ledger/consensus/src/gate/tests.rs), and `a_whole_folder_from_before_an_addition_and_a_removal_rejoins` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs).

**Cost.** Up to four more polls in each round of such a replica's gate.
