# chain-7: the first three replicas, rolled back to before `replicas add`, served a second history

**Found by** a model that tested the fixes to the chain's history and the operator's commands.

**How it showed.** Three replicas became five, and took a payment. The first three were put back from snapshots of their whole folders. They served a second history beside the two newcomers.
`backup resume` then refused, or exited 0 and set the newcomers' disks aside with the payment.

**Cause.** There were two.

- The first three knew nothing of the newcomers, and nothing that a newcomer sent said which blocks it had.
- The resume compared archives, which are synced every 32 blocks. A killed newcomer had the payment only in its log, so it looked like a disk with nothing to lose.

**Fix.**

- Every node shows its last signed header when it calls a replica, which is held if its chain can never have that block.
  A replica keeps that header in `data/last-block`, since its archive may end before the two histories part. A newcomer that starts [does not count held peers in its gate](backup-10-restored-backup-loses-to-held-disks.md), so its log stays as it is.
- A replica [replays its log](../../crates/ledger/replica/src/restore/holdings.rs) on a copy of its ledger for the resume, and reports the term that the log ends in. A disk that has lost its ledger reports the last block that it served.
- The resume has every replica close its log before the comparison that counts. An earlier comparison lets it refuse before it stops anything.

**Tried and wrong guesses.**

- Reading the logs was not enough. Replicas that do not know the newcomers can hold an election or take a payment between the comparison and the announcement.
  Holding them first does not help, since held replicas still elect and make blocks. The model fails without `StandingStill`.
- A log that is a prefix of another in its blocks can still end in a later term, with a leader's blank entry, and would win the election. The model fails without `LastTerm`.
- A newcomer that started with the first three passed its gate before they were held, and could have copied their log over its own. It now counts no peer whose log lacks its committed vote.
- Showing the archive's newest header was our first version. It shows nothing if all the lost blocks are among the last 32.
- A height alone, with a time limit for reaching it, would declare a loss whenever freshness has a bug. Two attested headers that contradict each other need no timing.

**Test.** `newcomers_show_a_rollback_of_the_first_three_and_the_resume_keeps_what_their_logs_hold` in [disks.rs](../../crates/cli/tests/end_to_end/membership/disks.rs), and
`a_resume_names_a_killed_disk_that_has_lost_its_ledger_and_alone_holds_a_payment` in [histories.rs](../../crates/cli/tests/end_to_end/replicas/restores/histories.rs). The first fails on the earlier program, and the second when a disk reports only its archive.
`newcomers_take_no_entry_from_rolled_back_replicas_that_start_after_them` fails when the gate counts every peer.

**Cost.** One small write without a sync for each block. A resume replays each log since its checkpoint up to four times, and one that is cut off leaves the replicas stopped until it is repeated.
While the newcomers, gateways and dispatchers are all down or rolled back too, the first three still serve, as in [ledger-1](ledger-1-rollback-goes-unrecorded.md). If they take payments then, the resume refuses and lists the disks.
