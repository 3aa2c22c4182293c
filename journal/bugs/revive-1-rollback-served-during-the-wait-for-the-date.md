# revive-1: rolled-back replicas serve while the leader waits for the operator's date

**Found by** a model that tested the fixes to restoring and histories. Two of them met: [gateways as witnesses](ledger-1-rollback-goes-unrecorded.md), and [the wait after a long outage](ledger-2-dates-ahead-at-a-restart.md).

**How it showed.** Snapshots of all replicas were put back on restarted machines. A gateway that had seen block 46 served block 11 as the tip, and `backup resume` said that no replica was waiting.

**Cause.** A shown block is judged lost only at the first new block, and the leader made none without a date. Reads went on meanwhile.

**Fix.** Until it has seen a new block, a replica serves no tip below one that it was shown. The resume tells the date first, and gives the replicas time to judge.

**Tried and wrong guesses.** Applying that floor at all times was ruled out: a gateway is often a block ahead of a sound follower, which would then end its feeds.

**Test.** `replicas_that_wait_for_the_date_serve_no_tip_below_a_block_that_they_were_shown` fails without it.

**Cost.** A resume of replicas that neither serve nor wait for one takes up to 10 s longer to say so. Reads are still answered in the moment before a witness connects.
