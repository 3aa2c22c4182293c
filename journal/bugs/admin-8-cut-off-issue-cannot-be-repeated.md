# admin-8: a killed `credential issue` cannot be repeated

**Found by** a model that tested the operator's tools, as a lead from a random search.

**How it showed.** The repeat said "already exists", or added a second gateway beside a half-made one.

**Cause.** The command wrote a folder, the register and the list of nodes in turn, and nothing recorded that it had begun.

**Fix.** `issuing.json` names the node until the command ends, and the same command goes on with that one. A key that a cut-off try had registered stays in the register as `.old`, and its secret is overwritten.

That left a monitor's half-made folder to be deleted by hand. It is now written under another name, and renamed once it is whole. `a_monitors_folder_is_whole_or_absent_wherever_its_issue_is_killed` fails without that.

**Tried and wrong guesses.** At first the record went once the node was listed, so a kill while wallets were being told still added a second gateway. The test met that only now and then, and a model that reviewed the tests traced it.

**Test.** `an_issue_that_is_killed_at_each_step_and_repeated_adds_one_gateway` fails without it.

**What remains.** The rename broke two kinds of `--out` that 71001ba takes, as a model that tested the latest fixes to keys found. A folder cannot be renamed to `x/.`, and the draft's name is 11 bytes longer, which is too long for a name of 250.
The command fails with an error, and another path works. No fix was tried. `test_a_monitor_is_issued_into_any_new_folder` in [test_servers.py](../../tests/known-issues/test_servers.py) is expected to fail for both.

**Cost.** None besides.
