# latch-1: a replica of 447d41e that leads blocks its own replacement, although it is named

**Found by** a model that tested the latest fixes to keys. It is a gap in the fix of [warden-3](warden-1-finish-and-stolen-nodes.md). 71001ba refuses whether that replica leads or not.

**How it showed.** `credential replace`, `replicas move` and `replicas remove` with `--without` failed after 30 s with "malformed directive". Nothing was harmed, and they worked once that replica was stopped.

**Cause.** Only the leader orders, and that one cannot read a charter.

**Not fixed, and no fix was built.** The operator would need a new call that has the followers depose a leader which serves. That is a change to elections, for a case that ends when the replica is stopped or cut off from the others. The manual now says to do that.

**Also seen.** If the named replica follows, it attests one other header before it is shut out. The others report that truly, and keep the alarm until they restart.
A `--without` before the subcommand is dropped if another comes after it. That node is then checked as usual.

**Test.** `test_a_named_leader_of_447d41e_is_replaced` in [test_servers.py](../../tests/known-issues/test_servers.py) is expected to fail. So are `test_no_alarm_stays_once_a_named_follower_of_447d41e_is_replaced` and `test_a_without_counts_on_each_side_of_the_subcommand`, for the two other finds, which no fix was tried for.
The first two are skipped unless `TALLY_447D41E` names that release's program.
