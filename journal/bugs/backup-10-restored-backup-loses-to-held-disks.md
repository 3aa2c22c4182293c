# A resume threw away a newer backup that was restored on one replica

## Found by

A model that tested backups and restores.

## How it showed

All disks were rolled back, and held. The operator restored the newer backup on one, as the alarm said, and resumed. The backup's payments were lost, and its replica diverged.

## Cause

Held replicas go on making empty blocks under a newer term, so Raft preferred their fork.

## Fix

By [the resume's comparison](backup-5-old-chain-wins-a-second-resume.md), the held disks hold no payment that the backup lacks, so they are replaced. A replica finds its last payment by a binary search for the accounts' root.
A disk that was found to be rolled back never counts as of one history with one that was not.

## Tried and wrong guesses

- Refusing would have been safe, but the forks' blocks are empty and were never served, so nothing is lost by going on.
- Having held replicas make no blocks hides the fork from a comparison of blocks, while their newer term still wins.
- The height at which a replica was held is no good as the fork's start: a follower learns of the loss a few blocks into it.
- The model found a sibling. A later *snapshot* that is put back on one replica carries no mark, so it joined the held ones and was overwritten before any resume.
  Our first answer was one look at the peers before the log is opened, which missed those that did not answer within half a second.
  The gate now asks a peer for its disk before each poll, and takes one that was found to be rolled back for silent. It cannot open without its peers, so nothing is missed.
- Refusing every held peer would strand a replica that is only slower through its gate than the others. They have polled it and so hold all that it has, which their own questions tell it.
- The comparison first saw only the archives. [chain-7](chain-7-rollback-to-before-an-addition.md) has how it came to see the logs.

## Test

`a_newer_backup_on_one_replica_wins_over_the_empty_blocks_of_rolled_back_disks` in [histories.rs](../../crates/cli/tests/end_to_end/replicas/restores/histories.rs). It failed against the program of 71001ba.
`a_later_snapshot_wins_although_it_reaches_no_rolled_back_replica_as_it_starts` fails when the gate counts every peer. Its first form checked only the payment, and passed on the earlier program too, so it now checks that the replica stays silent.

## Cost

A replaced replica is rebuilt like an empty one, and its old data takes room until it is deleted. Each of the gate's polls takes one more round trip.
