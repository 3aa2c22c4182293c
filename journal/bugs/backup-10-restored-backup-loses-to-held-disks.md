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
- [The model](../../crates/net/node/tests/disks_model.rs) found a sibling. A later *snapshot* that is put back on one replica carries no mark, so it joined the held ones and was overwritten before any resume.
  A replica that starts now asks its peers first, and stays out of consensus until the resume if it or any of them was found to be rolled back. If it reaches none of them at that moment, it can still be overwritten.

## Test

`a_newer_backup_on_one_replica_wins_over_the_empty_blocks_of_rolled_back_disks` in [histories.rs](../../crates/cli/tests/end_to_end/replicas/restores/histories.rs). It failed against the program of 71001ba.

## Cost

A replaced replica is rebuilt like an empty one, and its old data takes room until it is deleted. A start waits up to half a second for a peer that does not answer.
