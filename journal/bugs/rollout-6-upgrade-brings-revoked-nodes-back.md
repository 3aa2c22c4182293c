# rollout-6: the upgrade brings revoked nodes back

**Found by** a model that tested upgrades and credentials.

**How it showed.** A spare copy was upgraded first. A gateway and a prover that 0.4.0 had revoked were then in `tally status` and `client.json` again.

**Cause.** The import registered every node in its folder's list, and only a dismissal took one out.

**Fix.** A node whose keys are all revoked is neither imported nor listed, which also mends registers that 0.5.0 has marked. `client.json` is written from the list as it is at that moment.

**Tried and wrong guesses.** The plan was to compute the whole list from the register. But a drill's register holds the real network's nodes, which it must never dial, and it does not watch a prover that a scaler runs. So `nodes.json` still takes up new nodes as it hears of them, and only departures are worked out afresh.

**Test.** `an_import_revokes_no_key_and_brings_back_no_node`.

**Cost.** Opening the folder reads its cache of the register.
