# changes-1: what a refused add, a cut-off add and a cut-off move left behind

**Found by** models that read the code of earlier fixes. Each test below was then seen to fail on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a refused `replicas add`, the operator's list had a replica that the network lacked | The list is written first, so that a repeat finds it | It is put back if the command fails before it has made a charter. After that the order may still land | `an_add_that_is_refused_lists_no_replica` |
| A repeat of an add that was cut off under 71001ba added a second replica | That release kept no record of an add | A member on that host whose folder has never run, and lacks the charter that lists it, is taken for the unfinished add. Giving it that charter was the last step | `an_add_that_71001ba_left_just_past_its_order_is_finished_by_a_repeat` |
| A move was killed just past its order, and blocks were lost. `backup resume` told the operator to use the folder that it was run from | Only the gateways had the charter, and the replica's folder had no new certificate yet | The resume knows the change by the folder's own record. It writes the replica's folder, and says to start it | `a_resume_finishes_the_folder_of_a_move_that_was_killed_just_past_its_order` |

The last two tests make the files that the kill leaves, and kill nothing.

**Cost.** None.
