# locks-1 to locks-4: `--finish`, `renew` and `replace ticket` refuse wrongly, or miss a node

**Found by** a model that tested the fixes to keys and copies of the operator's folder. The fix of [steward-2](steward-2-a-stale-copy-hands-out-old-keys.md) caused the second, and the note of a prover's new key widened the fourth from two file writes to a second or more.

| Bug | How it showed | Cause | Fix | Test, which fails without it |
|---|---|---|---|---|
| locks-1 | `--finish --without NODE` was refused while that stolen node answered, so its thief kept the old keys alive | The flag excused only silence | Nothing that a named node says counts | `a_stolen_node_that_answers_keeps_no_old_key_alive_once_it_is_named` |
| locks-2 | After a `revoke prover-N` that reached no replica, `renew` and `replace` refused, and blamed another copy of the folder | The key was recorded as revoked, but not yet as revoked by this folder | A revocation that no chain has shown is no sign of another copy | `a_revocation_that_reached_no_replica_is_not_taken_for_another_copys` |
| locks-3 | `replace ticket` from a second copy left the other copy's new dispatcher on the stolen key | It learnt the charter, but kept its old list of nodes | It lists them again, as `renew` does | `a_new_ticket_key_reaches_a_dispatcher_that_another_copy_issued` |
| locks-4 | `replace prover-0` was killed, and `--finish` then revoked the only key that the provers had | The register had the new key before the prover's folder did, and no status shows an unlisted prover's key | The folder records a first step until it ends, and `--finish` refuses meanwhile. `replace pool` had the same gap | `an_old_key_is_not_ended_after_a_first_step_that_was_cut_off` |

The tester's four scripts pass on real processes. With only the check in `replace pool --finish` taken out, the test of locks-4 fails too: that command says that wallets now seal to the new key.

**Ruled out.** For locks-4, looking into the prover's folder: the operator may have moved it away, and it is written in several steps.
For locks-2, dropping the check from `renew`: it is all that shows a key which 71001ba replaced from another copy, if the prover is silent.

**locks-2 in a folder of 71001ba**, which does not say which of its revocations are unconfirmed. Before it refuses, the check now reads the chain, and passes if that lacks the revocation. `nor_is_one_of_71001ba` fails without that.

**What remains.** That attempt fails while the ledger is down, or if the revocation landed just before 71001ba was cut off. Its `list` wrote the same record when it saw another copy's revocation, so nothing tells the two apart, and going on could put a revoked key over a live one.
The refusal says to repeat the revocation, and that `renew` takes the other nodes by name. `nor_is_one_of_71001ba_while_the_ledger_is_down` is expected to fail.

**Cost.** `keys.json` has one more field. `--without` shuts out a running node too, as its help says.
