# The rejoin gate on real openraft

## The problem

A replica restored from a backup has forgotten votes and acknowledgements, and cannot tell. The gate's rule
(`docs/replication.md`) came to us model-checked in the abstract, without pre-vote, unflushed writes, purging or
the library's own code, and it had never run on openraft. Those omissions are where we expected faults. So we did
not simulate the gate against a toy Raft. The simulation runs the shipped replica, openraft included, and swaps
only the disk and the transport.

## Making openraft replay

Tokio's paused clock and a seeded generator are not enough. Reading Tokio's source showed that its `watch` channel
picks one of eight wait lists at random, and the seed for that can only be set under `tokio_unstable`, which would
have changed every build. The simulation gives openraft a runtime whose `watch` wakes in arrival order, and our
own code waits on a small first-come `Watched`. `a_seed_replays_exactly` compares a hash of every message's time
and fate across two runs.

## Where we departed from the rule's text, and why

| Choice | Reason |
|---|---|
| Nobody calls `initialize`. The state machine reports a fixed membership from before entry 0. | An empty replica then has no way to start a second history, and the log needs no membership entries. |
| The persisted term is a vote for a replica that does not exist, not the greatest vote seen. | Raft itself then refuses every candidate of that term, yet follows its winner. |
| A vote request at or below that term is refused with our vote, not dropped. | A candidate with the better log and a lower term must learn the term, or with one replica down nobody wins. |
| A copy stops rather than truncate an entry known to be committed. | A source's last entry can have a later term than ours and still lack an entry that was committed after it (figure 8 of the Raft paper). We may have applied that entry already. |
| A copied checkpoint is installed first, and the log is dropped after. | Truncating first loses entries if the process dies in between. The other order leaves a log that disagrees with the checkpoint, which every start now settles in the checkpoint's favour. |
| An unfinished second poll returns to "held" after 2 s. | The old floor is still valid, and staying silent would shut out a leader that could have caught us up. |
| Of five, the shortcut looks for the highest term only among peers that are not silent. | Ignoring an answer is the same as losing it. The term that we persist still covers every answer. |
| A source to copy from may be learned from an unfinished poll. | A peer that has already copied the floor can stand in for one that has died. |

All eight came from reasoning before the first run, not from a failing seed. They have been simulated, not
model-checked.

## Results

`TALLY_SEEDS=0..5000 cargo test -p tally-consensus --lib random_faults -- --nocapture` at 14d5b9f: half the seeds
with three replicas and half with five, 60 fault draws each. No seed failed. Together they had 1,213,438
acknowledged entries, 47,937 rollbacks, 38,161 terms with a leader, 24,473 checkpoints installed and 82,742 batches
copied with no leader. It took 204 s on six threads of a busy machine. The scripted histories also pass in a release build.

## Can the checks fail?

A simulation that passes first time proves little, so we broke the replica one way at a time, by temporary edits to
14d5b9f, and ran `cargo test -p tally-consensus --lib`.

| Edit | Random seeds that failed, of 100 | Scripted histories that failed |
|---|---|---|
| **Open the gate at once**, with no poll | 64 | 6 |
| Poll, but ignore the floor | 53 | 3 |
| Serve without the ReadIndex barrier | 53 | 2 |
| Acknowledge before the sync | 7 | 1 |
| Never poll again while held | 1 | 1 |
| Poll once, not twice | **0** | 1 |
| Of five, take the shortcut with no leader among the three | **0** | 2 |
| Of five, count votes without the recheck | **0** | 1 |

Every edit was caught, but the last three only by scripts (and the first two of those by unit tests). They need five
replicas and several events in one exact order, which 100 random seeds do not find. So the clean 5,000 says little
about those three rules: the scripts are their evidence.

## What we got wrong

- We assumed that a panic in openraft's core shows in its metrics, as a storage error does. It only closes the
  channel, so the replica would have hung instead of exiting. We found this by reading, and fixed it in 14d5b9f.
- The simulation's disk is a model. raft-log, the segments and their repair are tested only on real files, by
  damaging them between runs, and not by cutting power.
