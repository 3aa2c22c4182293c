# latch-1: a replica of 447d41e that leads blocks its own replacement, although it is named

**Found by** a model that tested the latest fixes to keys. It is a gap in the fix of [warden-3](warden-1-finish-and-stolen-nodes.md). 71001ba refuses whether that replica leads or not.

**How it showed.** `credential replace`, `replicas move` and `replicas remove` with `--without` failed after 30 s with "malformed directive". Nothing was harmed, and they worked once that replica was stopped.

**Cause.** Only the leader orders, and that one cannot read a charter.

**Also seen.** If the named replica followed, it attested one other header before it was shut out. The others reported that truly, and kept the alarm until they restarted.

**Fix.** None was built for these at first, and the manual said to stop that replica. [The fix of finale-2](finale-2-removing-named-replicas-stops-sound-ones.md) ended both: such a command is now refused at once, and names that step.

**What remains.** A `--without` before the subcommand is dropped if another comes after it. That node is then checked as usual. No fix was tried.

**Test.** `test_a_without_counts_on_each_side_of_the_subcommand` in [test_servers.py](../../tests/known-issues/test_servers.py) is expected to fail.
