# keys-1 and keys-2: two copies of the operator's folder disagree on certificates

**Found by** a model that tested the fixes to keys and controls. 71001ba has both.

**How it showed.** keys-1: `credential replace` from a second copy said that the old keys were refused, and they were not. keys-2: `credential renew` from a copy that had missed a charter wrote certificates that were shut out at the next restart.

**Cause.** A certificate carries the highest serial that *its* folder knows, and a charter retires those below its own. The first folder had spent a serial on a refused change. The second had not heard of a charter.

**Fix.** Both commands already read every node's status. A change of keys now counts the serials of the nodes' certificates as spent, and a renewal first reads a charter that any node holds. A `publish` that is refused spends none.

That left out a monitor, and a node that is silent or lies. But no folder of this release gets more than one serial ahead of the ledger, so every retirement now first passes one. A folder of 71001ba could get further ahead, and the upgrade's `credential publish` passes those.

**Test.** `certificates_from_two_copies_of_the_folder_are_retired_as_the_commands_say` fails without the first fix, and the two tests of unseen certificates in `key_changes/serials.rs` without the second.

**Cost.** Each retirement orders one more charter, and so takes a few more blocks.
