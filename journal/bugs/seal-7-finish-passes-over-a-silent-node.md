# seal-7: `--finish` passes over nodes whose status port is silent

**Found by** a model that tested the fixes to keys and controls. 71001ba has it.

**How it showed.** The new files had not been copied, and the status ports were cut off. `--finish` ended the old key, and payments stopped.

**Cause.** A time-out counted as a stopped node.

**Fix** (`check_taken_up`). `--finish` refuses while a listed node that holds the key does not answer. The operator names a dead one with `--without`, so a thief cannot keep a key alive by going silent.
A prover's `--finish` had no such check at all, and now has the same one.

**Tried first.** A silent node was passed over if enough others of its role answered. That still shut it out unasked, and [refused too much](serial-1-checks-on-keys-refuse-too-much-or-too-little.md) when only unlisted provers served. The count and its question to the dispatchers are gone.

**steward-5.** A model that tested keys and the operator's folder showed that a firewall that rejects, or `--no-metrics`, also passed for a stopped node, and `--finish` then stopped payments.
The second try still passed over a port that refuses. Now no error does. `a_lost_pool_key_is_replaced_though_a_prover_starts_before_the_finish` fails without that.

**Tests.** `nor_while_one_is` fails without it. `an_old_key_is_ended_without_a_silent_node_only_if_the_operator_names_it` covers the flag.

**Cost.** The operator's machine must reach those status ports, and a script that finishes beside a stopped node needs the flag.
