# seal-8 and seal-9: what a move left behind, and another network's status page

**Found by** models that tested and reviewed the operator's commands, as leads. Another that tested the fixes to keys and controls then showed the first row as seal-8 and the last as seal-9. 71001ba has the first.

| How it showed | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| A leader that was moved on its own machine, and left running, went on leading where nobody dialled it. The next move timed out | It shares the new folder, and took up the new certificate | A replica takes up no certificate once both its folder and the charter give it another address | `a_moved_leader_that_runs_on_in_the_same_folder_stays_shut_out` |
| A move that was killed before its order left the new address in the replica's folder. At its next start it would listen there | The folder was written first | It is written once the move holds, also if the command then fails | `a_killed_move_leaves_no_address_that_the_charter_does_not_give` |
| After a move that was killed later, or made from another copy, the operator looked for the replica on its old host | Only the command's last step changed `nodes.json` | The list follows the folder's newest charter when it is read | `a_folder_that_saw_no_move_end_finds_the_replica_where_the_charter_has_it` |
| The operator's commands believed a node of another network on the same loopback port | There no certificate shows who answers | `/status` names the network, and another's counts as no answer | `a_node_of_another_network_at_the_same_address_has_not_answered` |

**Tried and wrong guesses.** Refusing a certificate whenever `node.toml` had changed was ruled out: a folder that was edited by hand would then refuse every renewal.

**Cost.** A move that is killed just after its order must be repeated before its folder can start. A node of 71001ba names no network, and is believed as before.
