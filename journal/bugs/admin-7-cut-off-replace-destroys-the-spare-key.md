# admin-7: a cut-off `credential replace replica-N` destroys the spare key

**Found by** a model that tested the operator's tools. 71001ba has it.

**How it showed.** The command was killed before its order, and the replicas' machines were lost before it was repeated. The rebuilt replica refused its own key, and a resume needs every member. A cut-off `replicas add` blocked it in the same way.

**Cause.** The new key overwrote the only copy of the old one before any charter named it. And a replica checked its key before it could learn a charter from anyone.

**Fix.** The old key stays as `signing-before.key` until the change is confirmed, and a replica uses it while its charter does not know the new one. It checks its key once it has joined.

**Tried and wrong guesses.** The later check alone lets the replica answer the resume. But it would then exit while the others still wait to hear from it.

**Tests.** `a_replica_whose_new_key_was_never_ordered_goes_on_with_its_old_one` and `a_newcomer_whose_folder_lacks_its_charter_learns_it_and_joins` fail without it.

**Cost.** An empty replica with a wrong key exits only when it would join.
