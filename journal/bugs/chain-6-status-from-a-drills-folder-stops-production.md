# chain-6: `tally status` from a drill's folder stops production

**Found by** a model that tested the fixes to the chain's history and the operator's commands.

**How it showed.** A drill was resumed with a copy of the operator's folder, as the manual says. One `tally status` from that copy, where it reached production, held every replica until a resume recorded a loss that never happened.

**Cause.** The fix that made [the folder a witness](ledger-1-rollback-goes-unrecorded.md). The copy remembered a block of the drill's chain, and took production's earlier chain for a rollback.

**Fix.** A folder that has seen a later chain fails its command and names both explanations, but tells the replicas nothing. The replicas' own witnesses do not trust another chain either.

**Tried and wrong guesses.** Having a drill's resume mark its folder was considered, and dropped: a resume does not know that it is a drill.

**Test.** `a_folder_from_a_drill_does_not_stop_production`, which failed before the fix.

**Cost.** A real rollback to before a resume, which only the operator's folder can show, no longer holds the replicas by itself. Every `status` and order fails, and they serve until the operator runs `tally backup resume --unnoticed`, as the message says.
