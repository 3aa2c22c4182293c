# After a rollback, a replica whose witness showed the loss held only itself

## Found by

A model that tested backups and restores, on real processes.

## How it showed

All three replicas were rolled back, and only one's `high-water` survived. That one raised its alarm. The other two served the old state, and a frozen account paid.

## Cause

Only replicas with empty or restored disks exchanged their marks, and a verdict stayed with the replica that reached it.

## Fix

- The rejoin gate's polls carry the mark of each replica that is starting. After a full restart they reach everyone before anyone serves.
- A mark is compared with the last block of the terms that the gate found, in witness.rs. New empty blocks can no longer hide a loss from a replica that replays slowly.
- A held replica counts towards nobody's freshness, and every replica takes up a verdict that it finds at a peer on its chain.

## Tried and wrong guesses

- Taking the mark from *any* poll could declare a false loss: a peer that restarts later can name a block of a term that this gate never saw. Only the first round's marks count, since the second covers their terms.
- Running replicas must not pass marks on. A machine that has served a drill keeps that later chain's mark, and would have stopped the real network when it joined empty.
  A replica now drops such a mark if it finds the others running.
- This had to wait for [the barrier](core-6-false-loss-of-blocks.md), or each false verdict would have stopped every replica.

## Test

`one_replicas_witness_of_a_rollback_stops_them_all` in [chains.rs](../../crates/cli/tests/end_to_end/replicas/store/chains.rs), which fails on the earlier program, and `blocks_made_since_the_start_do_not_stand_in_for_lost_ones`.

## Cost

One more field in a poll's answer. A verdict that an earlier release left on one replica, true or false, stops all of them once they are upgraded, until `tally backup resume`.
