# ember-4: a renewal from an older copy undoes a move of the store or of a replica

**Found by** a model that tested the fixes to the operator's tools. 0.5.0 has it.

**How it showed.** After a move from one copy of the folder, another copy renewed, and its folders were copied over the running ones. At their next start the replicas used a retired notary, or one listened on its old port.

**Cause.** The check of a folder that is handed out covered its keys, and not its `node.toml`.

**Fix** (`node_settings.rs`). What the ledger knows is written into the file along with each certificate: a moved replica's address, and a prover's gateways. Only the replicas know their store, so each shows its settings in its status,
and `renew`, `replace`, `replicas add` and `move` refuse a folder that differs. For a replica that is dead or new, another's folder must agree, which shows that the copy is current.

**Tried and wrong guesses.** Comparing a dead replica's folder with the running ones would refuse a move wherever hosts mount the store at different paths. Refusing on any difference would refuse it halfway through a move of the store. Neither was built.

**The store's keys** were left out at first, since monitors read the status. So after a theft of them, a renewal from an old copy put the stolen ones back. A replica now shows a digest of the file in its folder, and the same commands compare it.
A plain hash would let a monitor test guesses at a weak password, and a hash of the key's id alone would miss a new password for the same user. So the digest is keyed by the replica's signing secret, which the operator's copy of its folder has too.

**What remains.** While no replica answers, or all run 0.5.0, a copy that missed a move hands out the former store. Likewise a copy that made a [lost charter](ember-8-publish-fails-in-the-copy-that-made-the-lost-charter.md) hands that out while the ledger is down.
No check in the command can mend that: with nobody to ask, an old copy holds the same bytes whether or not another has changed something since. The command says that it could not compare, which is no fix. These were weighed, and none was built:

- Refusing whenever nobody answers would end `renew` as the cure for expired certificates, which is just when nobody answers.
- Handing out no `node.toml` would break scripts that copy whole folders to new hosts, and `tally up`, whose nodes run from them.
- A replica could keep its newest settings in `data/`, and ignore older ones. That needs a date on each `set-store`, which 0.5.0 refuses in `[settings.store]`, and a rule for files that are edited by hand. There was no time for it.

The replicas that get a former store find its notary retired, and raise an alarm. Their newer `node.toml` ends it.

**Test.** The two about a copy that missed a move, in [moves.rs](../../crates/cli/tests/end_to_end/key_changes/moves.rs), and `a_copy_that_missed_new_keys_of_the_store_hands_out_no_replicas_folder` in [handouts.rs](../../crates/cli/tests/end_to_end/key_changes/handouts.rs).
The two whose names end in `renews_while_every_replica_is_down`, there and in [lost_orders.rs](../../crates/cli/tests/end_to_end/key_changes/lost_orders.rs), are expected to fail.

**Cost.** Between `set-store` and the replicas' restarts, a renewal of their certificates is refused. So it is while the operator's `store.toml` differs from a replica's. Each replica reads two more small files every second.
