# lantern-1: After a rollback, a plain resume gives up payments that whole backups in the replicas' own store hold (open)

**Found by** a model that tested the operator's tools. This is its report. No fix has been tried, and [the known issues](../../docs/known-issues.md) lead to its test.

**Rank** 1. **Takes** a rollback of the replicas' machines to snapshots, and the manual's steps as written.

**Promise.** O18: even the loss of every disk loses only "what followed the backup". The standing rule: never lose data that was confirmed as saved. O33 speaks only of disks, so this is a gap in the resume and its runbook, and no literal breach of O33.

**Steps.** Snapshot the machines. Pay a shop five times, and wait for the replicas' next backup to their shared store. Put the snapshots back. `backup check` says that the later backup "is whole". docs/recovery.md says that without the later disks "you must give the blocks up", to leave each replica's data as it is, and to run `tally backup resume`. Do so, with no `--force`.

**Expected:** the resume goes on from the backup, or refuses and names it. **Got:** it succeeds without a word of the backup, and all five payments are lost. With nightly snapshots that is up to a day of payments, where a minute need be lost. It cannot be put right afterwards: the backup is then of an earlier chain, and the new chain takes payments at once.

The only hint is in the replicas' alarm: "restore a backup if a newer one exists". Neither the alarm's runbook nor the recovery page has that step for a rollback, and nothing says that one does exist.

It showed in 2 of 2 runs. With `--control` the disks are lost outright and restored, and the shop keeps all 500.

**Cause** (read). `resume_after_loss` (crates/ops/cluster/src/loss/mod.rs) plans from `disks::holdings` alone. Nobody lists `backups/`, although the replicas read the notary from that very store.

**Wrong guesses.** None.

**Fix.** Have each replica report the highest backup of its chain in its store. Before it stops anyone, the resume refuses if that is above `Plan::height`, and says to restore it on one replica. That is enough: in a run under load, one restored replica beside two rolled-back ones resumed from the backup. Giving a backup up should take an option of its own, since `--force` is also for a notary that is down. Correct docs/recovery.md and the runbook.

**Elsewhere.** If every replica is started empty beside a store full of backups, a plain resume succeeds too, and loses the same payments (run once). The resume's own message says to start every replica "with an empty disk if need be". The same should happen when most disks are lost and the survivor had been down or behind (not run).
