# chain-6: `tally status` from a drill's folder stops production

**Found by** a model that tested the fixes to the chain's history and the operator's commands.

**How it showed.** A drill was resumed with a copy of the operator's folder, as the manual says. One `tally status` from that copy, where it reached production, held every replica until a resume recorded a loss that never happened.

**Cause.** The fix that made [the folder a witness](ledger-1-rollback-goes-unrecorded.md). The copy remembered a block of the drill's chain, and took production's earlier chain for a rollback.

**Fix.** A folder that has seen a later chain fails its command and names both explanations, but tells the replicas nothing. The replicas' own witnesses do not trust another chain either.

That left a real rollback to before a resume unheld. So gateways and dispatchers, which a drill does not share with production, now [show their last block](ledger-1-rollback-goes-unrecorded.md).
One of a later chain holds the replicas if they made no block between that resume and it. A drill's stray gateway therefore stops nothing, unless production was down for the whole drill.

**Tried and wrong guesses.** Having a drill's resume mark its folder was considered, and dropped: a resume does not know that it is a drill.
Our first version judged that block by a tip from before the outage, and up to half of the runs of the test missed the rollback. It now waits for a new block.
The rule of the gateways does not fit the operator's folder. Stop production, resume copies of it, and start it again: that is a drill, and step for step also a rollback to before a resume. Only the operator knows which was meant.

**Why the rest has no fix.** Two tests take the same steps: snapshot the nodes, resume, put the snapshots back, and run a command from the folder that resumed.
`a_folder_from_a_drill_does_not_stop_production` demands that the replicas serve on. The expected failure `test_replicas_serve_nobody_after_a_rollback_to_before_a_resume` demands that they stop.
Whether the resumed chain had real customers is in no file, so no program passes both. A flag that marks a drill's resume would tell them apart, but drills by 71001ba's manual give none, and each would stop production and record a false loss.

**Test.** `a_folder_from_a_drill_does_not_stop_production`, which failed before the fix. `a_dispatcher_shows_a_rollback_to_before_a_resume` fails when the replicas ignore a follower's block.

**Cost.** A real rollback to before a resume, which only the operator's folder can show because the gateways and dispatchers went back too, does not hold the replicas by itself. Every `status` and order fails, and they serve until the operator runs `tally backup resume --unnoticed`, as the message says.
