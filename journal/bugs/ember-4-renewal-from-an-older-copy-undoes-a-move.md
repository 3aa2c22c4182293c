# ember-4: a renewal from an older copy undoes a move of the store or of a replica

**Found by** a model that tested the fixes to the operator's tools. 0.5.0 has it.

**How it showed.** After a move from one copy of the folder, another copy renewed, and its folders were copied over the running ones. At their next start the replicas used a retired notary, or one listened on its old port.

**Cause.** The check of a folder that is handed out covered its keys, and not its `node.toml`.

**Fix** (`node_settings.rs`). What the ledger knows is written into the file along with each certificate: a moved replica's address, and a prover's gateways. Only the replicas know their store, so each shows its settings in its status,
and `renew`, `replace`, `replicas add` and `move` refuse a folder that differs. For a replica that is dead or new, another's folder must agree, which shows that the copy is current.

**Tried and wrong guesses.** Comparing a dead replica's folder with the running ones would refuse a move wherever hosts mount the store at different paths. Refusing on any difference would refuse it halfway through a move of the store. Neither was built.

**What remains.** The keys in `secrets/store.toml` are not compared, since monitors read the status. Nor is the store of a replica of 0.5.0, or of a network whose replicas are all down.

**Test.** The two about a copy that missed a move, in [moves.rs](../../crates/cli/tests/end_to_end/key_changes/moves.rs).

**Cost.** Between `set-store` and the replicas' restarts, a renewal of their certificates is refused.
