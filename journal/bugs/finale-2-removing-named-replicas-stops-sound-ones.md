# finale-2: removing two named replicas of 447d41e out of five stopped sound ones

**Found by** a model that tested the fixes of latch-2 and finale-1, on real processes. Like those bugs, it came with the fix of [warden-3](warden-1-finish-and-stolen-nodes.md).

**How it showed.** Three replicas of five were upgraded, and `replicas remove` named the other two by `--without` while they ran. In 10 runs of 12, sound replicas stopped as `diverged`, with an alarm that said to empty their disks. Payments stopped in 6 of the 9 scripted runs.
Nothing was lost if all five were restarted with this program. In one more run payments stopped with no replica diverged, which was not explained.

**Cause**, by the code. The two old replicas leave the charter out and attest another header. The others count that dissent against the new charter's majority, which is two.

**Fix.** That part of warden-3's fix is undone: [a named replica is still asked for its program](../../crates/ops/cluster/src/charters.rs), and one that answers with 447d41e refuses the order.

**Tried and wrong guesses.** The fixes of latch-2 and finale-1 each allowed a minority of such replicas, in the belief that a minority can only stop itself. This was the third harm from the one permission, so we took the permission away.
Their count stays, for replicas that run but do not answer on their status port. Changing how dissent is counted was not tried: that rule is what stops a replica that has really diverged.

**Test.** `no_order_passes_over_a_replica_that_answers_with_an_older_program` in [blind.rs](../../crates/cli/tests/end_to_end/key_changes/blind.rs). Before the fix, a test required the same freeze and replacement to succeed, and passed. It is now expected to fail.

**Cost.** A stolen replica that claims to run 447d41e holds up orders until it is stopped or cut off, as on 71001ba. A named replica that hangs delays a command by the time-out of one more status call.
