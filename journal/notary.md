# One notary, and one machine for recovery

## The problem

Under 675d7b9a, a rollback of every node's folder let the same 700 be spent twice. Both receipts verified, and the audit was clean.
That release had six witnesses of a rollback: a file beside each data folder, the backups, the gateways and dispatchers, newer replicas, the charter, and the operator's folder.
Each had been added to close the gap that the last one left ([ledger-1](bugs/ledger-1-rollback-goes-unrecorded.md), [chain-6](bugs/chain-6-status-from-a-drills-folder-stops-production.md), [served-3](bugs/served-3-no-witness-after-every-replica-was-rekeyed.md)). They shared three faults:

- All but the backups were on machines that go back together, and a backup is up to a minute old.
- Four were heard only after the replicas had begun to serve.
- Those four needed Tally's own certificates, which a rollback can undo.

The replicas also made blocks before they judged. So a rollback always left a second history, and much of the code was there to keep that from overwriting the first.

## The decisions

**One log in the object store.** It is called the notary, since a witness is already a transaction's private input. Only replicas know where it is. The operator reaches it through any of them, so no other folder holds the store's keys.

**Tips are new objects, and old ones are deleted.** These options were weighed, and only the last was built:

| Option | Why not |
|---|---|
| One numbered sequence for everything | A start would search 31 million tips a year for the last resume, and no tip could be deleted without making its number free again |
| One object for each replica, overwritten | A write that timed out can land after a later one. On a bucket with versions, one key gets 86,400 a day |
| `chains/`, `tips/` and `register/`, each created if absent | Chosen. A start makes four calls. In a simulated day of tips the notary never held 20 objects |

**The tip is a floor for the rejoin gate.** The gate already waits until a replica's log reaches the newest of its peers'. The notary is now one more answer to that poll.
Replicas that were rolled back therefore elect nobody and write nothing, and if the later disks turn up, they go on with no loss. That removed the doubted disks, the passing on of verdicts, and the gate's question to each peer.
A tip is written only for a block that was committed in its own term, since only then does every later log hold it.

**The hash is compared too.** A position is not enough. After a rollback that went unnoticed, the history that was given up can have the higher term. So a replica serves only once its own block has the tip's hash.

**Running peers can stand in for the notary**, if every majority has one. 675d7b9a took one peer's word. That peer may have been cut off while the two others went on and were then rolled back.
There is no time-out anywhere: the machine has no clock.

**A replica that cannot reach the notary asks its peers to read it.** With one notary for all, [storm-4](bugs/storm-4-one-store-mark-stops-a-restart.md)'s argument no longer holds.

**The way out is a resume.** `start-without-store` let replicas serve with no record that they might have been rolled back. `tally backup resume --force` starts a chain, so wallets check their payments. It costs a recorded loss that may not have happened.

**A term's id is the hash of its first block.** A random id would have needed a new kind of log entry, which replicas of 675d7b9a cannot read during an upgrade. The hash covers the parent and the leader's clocks, so it differs wherever histories do.
It closes [backup-20](bugs/backup-20-resume-takes-a-damaged-block-for-agreement.md) without demanding equal blocks. Automatic backups now hold the record, for its ids.

**A resume first checks that the notary has fallen quiet.** The old manual let a drill use production's store. Such a drill would now claim the next chain, and stop production. So a resume waits 2 s after it has stopped its replicas, and refuses if a tip has come meanwhile.

## The simulation

The old model restated the replica's steps around a few shared rules. The new one runs the product's machine, notary and plan. Consensus and the operator's command are still models.
A rule is taken out by falsifying one input or ignoring one output, and the search must then fail in the way that the rule is there to prevent.

It found five waits with no alarm, or no advice that helped. None gave a wrong answer.

| Wait | Fix |
|---|---|
| Logs from before a removal, beside one lost disk. The removed voters counted as silent, and so as hopeful | A resume is due when every member is lost or behind |
| Peers vouched for a replica, and were then rolled back. It never said that it was behind | It goes on reading the notary until it has caught up |
| An empty disk from a snapshot of an earlier resume stayed stopped for good | It leaves a resume that the others have passed |
| A disk of an earlier chain, which the notary did not know to be over | Its alarm says to empty it |
| A tip of a lost history arrived late, so every emptied disk diverged again as it caught up | The alarm says to force a resume if it comes back |

A search of 50,000 seeds of each kind then found two rollbacks that were served, and two more waits:

| Failure | Fix |
|---|---|
| Peers vouched for two old disks, and were rolled back themselves before the gate had polled them | A replica believes only answers that come after it has caught up |
| The notary was lost, and the disks that had refused another history were emptied in turn. Empty disks took the empty notary for new | Peers say whether they have seen a tip there |
| With the date behind, two forced resumes from one snapshot gave their chains one name | A random number is added when the date is behind |
| A forced resume chose an earlier name than one that a replica had read before the notary failed | Replicas report the newest chain that they have read |

Three of its failures were the model's own. Its dates had only 20 values, its operator gave up before it could empty five disks, and it lost the notary beside snapshots that had never seen one, which is the limit below.

## Wrong guesses

- Our first search passed "each rule is needed" for several rules by one unrelated failure. Each rule now names the failure that it expects.
- Single random steps almost never made two histories and then mixed their disks: 3,000 seeds missed three rules. With a step that forks the chain, all three show within 2,000.
- An excluded disk was first told to empty itself at once. A test on real processes showed that advice on the only disk that had a payment, before its peers had answered. It is now given only beside a sound majority.
- The operator first took whichever replica answered first about the notary. An empty disk beside a bare mount point says "empty" at once, and a resume would then have missed every order. It now takes the newest reading, and an empty one only if all agree.
- We took a notary with chains and no tip for one that had never served. A model that tested real processes deleted only `tips/`, as a wrong expiry rule would, and a rollback was served. A disk now remembers having seen a tip, and the simulation has that fault.
- The same test found that the loser of two resumes at once waited five minutes for a stop that the winner had replaced. It now fails at once.
- We meant to delete the comparison of sibling blocks. It stays for a deposed leader's last entries, which would otherwise make a forced resume refuse after it had stopped the replicas.
- We meant to delete the store's marks. They stay, since they are what tells a bare mount point from the store. Without them a replica would move old blocks, and a second notary, onto the mount point.

## On real processes

The five cases in [test_rollbacks.py](../tests/known-issues/test_rollbacks.py) fail on 675d7b9a, and pass. One test takes a folder, and then MinIO, through a rollback with the notary down, a rolling restart with it down, and a forced resume.
A network that 675d7b9a had made and resumed was upgraded one replica at a time beside a loop of mints, with one old and one new replica wiped on the way. All 11 mints committed. Its folders were then rolled back to before the upgrade, and served nobody.
A script then took three networks through 59 rounds of random rollbacks and wipes, killed about half of the resumes part-way along with some replicas, and otherwise did only what the alarms said.
Every round ended with a clean audit. No mint was lost where any disk had it, or without a recorded loss.

## What no design removes

A rollback that takes the notary along, or that loses only blocks which it never got. The gateways of 675d7b9a could show that last second if they had not gone back themselves, though only after the replicas had begun to serve. Wallets still name what they lose.
To close it, each block would have to wait for the store, and a store that is down would stop payments.
