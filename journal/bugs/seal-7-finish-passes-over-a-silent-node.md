# seal-7: `--finish` passes over nodes whose status port is silent

**Found by** a model that tested the fixes to keys and controls. 71001ba has it.

**How it showed.** The new files had not been copied, and the status ports were cut off. `--finish` ended the old key, and payments stopped.

**Cause.** A time-out counted as a stopped node.

**Fix.** If a node times out, `--finish` needs an answer from another of its role, or from a majority of the replicas.

**What remains.** A silent node is still passed over when enough others answer. Nothing tells it from a dead machine, and refusing then would let a thief keep a stolen key alive by going silent. `nor_while_one_is` is expected to fail.

**Test.** `an_old_key_is_not_ended_while_every_prover_is_silent` fails without it.

**Cost.** The operator's machine must reach those status ports.
