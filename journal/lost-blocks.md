# A restore that loses blocks

## The problem

After the documented restore of every disk, the chain simply went on from the backup. A prover's key that had been
revoked after the backup worked again, and nothing told a wallet that the blocks it had seen were gone. We wanted
three things: the loss is recorded in the chain, a revoked key works at no moment, and no documented path skips it.

The revocations cannot come from the replicas, since the blocks that held them are what was lost. So the
operator's folder keeps its own list. It is written before a revocation is ordered, and topped up from the chain
whenever an operator's command reads it, which also picks up what release 0.1.0 revoked.

## Options

We built only the last.

| Option | Against |
|---|---|
| A command to run after the restart | A revoked key works until it is run, and it can be forgotten |
| `restore` appends the directives to the restored log | It must write Raft's files offline. A plain restore of a majority still goes on silently |
| A signed file that is copied to each restored replica | A survivor that did not get it can lead, and take a revoked key's batch first |
| A restored replica waits until it sees the others make blocks | If all three restart and one is restored, the rejoin gate and this rule wait for each other |
| **Lost disks stay out of consensus, and ask their peers** | One more small service, served before the log is opened |

A disk is lost if it is empty or carries the mark that `restore` leaves. Such a replica joins if a majority kept
theirs, if nobody has any history, or if the operator has announced one loss to every replica. Without a majority in
consensus nothing is ordered anywhere, so a survivor needs no rule of its own until the announcement. From then on
each replica refuses batches and reads until its own tip shows the loss and every listed key revoked. The condition
is on the state, not on a message, so a crash or a new leader in between changes nothing.

## Siblings that we found

- **Two empty disks and one survivor** went on silently too, and the survivor may lack the last commits. That now waits.
- **A backup from before a loss may hold lost blocks**, under Raft terms that the new history uses again. It could win
  an election. A restored disk whose `restored_ms` is below its peers' therefore stays out. That also refuses a
  backup made within one checkpoint of resuming, which is safe.
- **A backup can hold an old announcement.** Three copies of it would agree that everybody had been told, so
  `restore` leaves that file out.

## What it does not cover

[A later entry](true-backups.md) closes these three.

- Every disk emptied, with no backup restored, looks like a new network.
- A disk rolled back by other means, such as a volume's snapshot, carries no mark. The rejoin gate makes that safe for a minority only.
- A version 1 header has no `restored_ms`. Revocations are kept there, but the loss shows only in the block's entries.

The rule has tests of its cases and two on real processes. It has not been model-checked, and it is not in the simulation.
