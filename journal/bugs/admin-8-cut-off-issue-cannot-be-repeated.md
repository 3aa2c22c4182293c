# admin-8: a killed `credential issue` cannot be repeated

**Found by** a model that tested the operator's tools, as a lead from a random search.

**How it showed.** The repeat said "already exists", or added a second gateway beside a half-made one.

**Cause.** The command wrote a folder, the register and the list of nodes in turn, and nothing recorded that it had begun.

**Fix.** `issuing.json` names the node until it is listed, and the same command goes on with that one. A key that a cut-off try had registered stays in the register as `.old`, and its secret is overwritten.

**What remains.** A kill after the node is listed looks like success, so a repeat adds another. A half-made monitor's folder must be deleted by hand.

**Test.** `an_issue_that_is_killed_at_each_step_and_repeated_adds_one_gateway` fails without it.

**Cost.** None.
