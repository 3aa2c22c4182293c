# keys-4: a restart late in a change of a replica's keys names a dead end

**Found by** a model that tested the fixes to keys and controls.

**How it showed.** As [storm-5](storm-5-unconfirmed-move-names-no-way-out.md), but at the command's second charter. The error named `credential publish`, which could not work either.

**Cause.** That fix wrapped only the first charter.

**Fix.** The second gives the same advice.

**Test.** It shares storm-5's, which does not reach this call. The find's script was run by hand.

**Cost.** None.
