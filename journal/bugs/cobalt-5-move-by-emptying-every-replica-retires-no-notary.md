# cobalt-5: a move in which every replica is emptied retires no notary (in part)

**Found by** a model that tested the notary and resumes, by reading. It was then shown on real processes.

**How it showed.** Each replica in turn got a snapshot, and started empty with the new store. No alarm remained. 500 were paid in block 139, every machine was rolled back, and the same 500 were paid again in block 122. If the replicas kept their data in the move, nobody was served.

**Cause.** A replica knows its former notary only from a record in its `data/`. One that is emptied or restored has none, so nobody retires the old place, and the snapshots believe it. Only the emptying was run.

**Fix.** The notary remembers who has used it. Each replica that serves writes `chains/used-PLACE-REPLICA`, and a move copies that with the other objects. A replica that finds a note of its own for another place adds that place to its record, retires it as before, and deletes the note in both.
The notes of a place that no member has used count for everybody, which covers a move by adding and removing replicas.

**Options that were not built.**

| Option | Why not |
|---|---|
| `set-store` names the former place in `node.toml` | 0.5.0 refuses a field that it does not know, so nobody could go back. It would also name places that were never used, and outlast the move |
| A replica learns the place from its peers | It cannot tell which of two is the former, and a restore of all has no such peer |
| One note for each place, whoever used it | Two machines may know one store by different paths, and each would retire the other's |

**Test.** `a_move_in_which_every_replica_is_emptied_retires_the_former_notary` and `a_copy_tells_each_replica_the_place_that_it_has_left_and_when_most_have`. The first case paid twice before the fix, and served nobody after it.

**Cost.** Each replica lists one more folder every 10 s.

**What is still open.** Release 0.5.0 writes no note. If every replica is emptied in the very restart that brings it this release and the new store, nothing that it can read names the old place, and 500 were paid twice again. That is now the known issue's case.
By reading, the same holds if they are emptied and no object is copied, and for a move that replicas of 0.5.0 make. Only `set-store` knows the place then. It could write a file of its own into each replica's folder, but that helps only an operator who copies one more file, who could as well delete the old objects.

## Second attempt: keep a replica out that would forget

Upgrading only from 0.6.0 ends the case with 0.5.0, since 0.6.0 has written its notes by then. It does not end the other: a move that copies nothing and empties each replica in turn needs no old release.

**Fix.** Both have one shape: an empty disk joins at a place that holds no `used-` note, so that only its peers' disks know the former place. Such a disk is no longer admitted, and its alarm says what to do. A replica that has kept its disk must use the place first, and that one retires the former. The machine waits for one look at the notary before it asks its peers, but for no longer than an answer takes, so that a store that hangs keeps no replica from being rebuilt.

| Considered | Why not |
|---|---|
| Refusing every notary that has tips and no note | A whole network of 0.5.0 could no longer be started in place, and its data must open |
| An empty replica inherits its peers' places | It cannot tell a former place from another path to its own, as before |

**Deleted.** The old place was barred to 0.5.0 only once most replicas had moved, since that release might serve beside this one. It is now barred as it is retired. The bar stays, for snapshots that hold 0.5.0. Reports no longer have the two fields that only 0.4.0 read.

**Cost.** An empty replica beside a bare mount point stays out, where it used to join on its peers' word. It then counts as down. The first form of the test found that: restarted together with it, the other two waited for it. [rowan-2](rowan-2-empty-store-keeps-a-replaced-disk-out.md) has since confined that to a move.

**A wrong guess.** At first any place without a note kept an empty disk out. `after_a_recorded_loss_one_replica_can_be_wiped_while_the_others_restart` then failed. By reading, its network is killed before any replica has left a note, so the empty one waited for a note and the others waited for it. A founded place without notes now counts only if a peer names another.

**Test.** `an_emptied_replica_stays_out_until_its_new_notary_names_the_former`.

**What is still open,** by reading. A forced resume from backups at an empty place looks like a drill, which must retire nothing. And a place that cannot be reached keeps nobody out.
