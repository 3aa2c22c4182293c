# storm-5: a restart during `replicas move` stops payments, and nothing names the way out

**Found by** a model that tested the core under load. 71001ba has it.

**How it showed.** One of three replicas restarted as the move of another took hold. Nobody served, so the command failed as "safe to repeat", and so did every repeat. Once the new folder was started, a repeat shut that out too.

**Cause.** The restarted replica waits for the moved one, as it [would for any that is down](../../docs/guarantees.md). Only the command's success told the operator to start the new folder. A repeat could not tell that its own charter had landed.

**Fix** (`replicas/shutting_out.rs`). The operator's folder records the change before it is ordered. If that has taken hold, the error says which folder to start, and a repeat finishes it with no new certificate. `credential replace replica-N` gives the same advice.

**Tried and wrong guesses.**
- Giving that advice on every failure is unsafe: if the charter did not land, nobody dials the new host.
- We tried to end the wait by excusing the moved replica from the gate's poll. The gate's model then loses a commit (`a_moved_replica_of_three_must_still_be_polled`): the moved one leads, the other confirms an entry and comes back without it, and the third never had it. That can happen after the third has stored the charter, so the charter proves nothing.
- The old process cannot be asked in its place, since a move is also the remedy for a stolen machine.

**What remains.** Payments still stop until the new folder runs, so the find's script, which expects the command to succeed, still fails. That wait keeps a rolled-back disk from voting, and 5 replicas do not have it. `a_replica_of_three_restarts_before_a_moved_one_runs_again` is expected to fail.

**What can and cannot be done.** While the moved replica is a voter, no rule can end the wait. Take two runs in which it leads and is then shut out, and a second replica restarts. In one, those two had committed an entry that the third never got, and the restart rolled it back. In the other there was no such entry.
The two that run hold the same bytes in both, so if they go on in the second they go on in the first, and lose a commit. That settles a restart during the change.

It does not settle one afterwards, since a move could first take the replica's vote away. `replicas remove` and then `add` do just that, and `nobody_waits_for_a_replica_that_is_removed_and_added_in_place_of_a_move` shows that nobody waits. The manual names that way.
Building it into `move` was weighed and not tried. It needs a charter that keeps a member's key without its vote, which 0.5.0 would ignore. And the old machine must stay in until the log has dropped it, so a thief who leads could put off its own eviction.

**A restart after the command has ended** left nothing that named the way out, since no command was there to fail. `tally status` now names the awaited replica, its new address, and that it may start there with no data. So do `replicas add`, `remove` and `move`, whichever replica they are about.
They say so only while a minority is awaited, since most disks empty is a loss of blocks. No rule of the gate changed.

**Test.** `a_move_that_took_hold_unconfirmed_names_the_way_out_and_shuts_out_no_new_folder` fails without it. `the_status_names_the_step_that_ends_the_wait_for_a_moved_replica` takes the step, and pays on from a payment made before the move.

**Cost.** None.
