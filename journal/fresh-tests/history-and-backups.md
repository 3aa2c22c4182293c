# A fresh test of the fixes under "One history" and "Backups"

A model that wrote none of the fixes read them, and tried to break them in ways that their own scripts do not.

Tested on real processes at 062b8f39, except where a row names f04101d4 or 383bed7b, the two builds before it.

| Bugs | What was tried | Result |
|---|---|---|
| operator-10, ledger-3, operator-2 | A network of 71001ba grew to five and was upgraded. The first three, the gateways and the store were emptied, and `status --wait` ran from the live folder and from a copy of before the addition (f04101d4) | Held |
| operator-11, backup-7 | One replica was removed and three were moved, and the last was rebuilt from an old spare folder and killed as it started. Then every machine of the resumed network was replaced (f04101d4) | Held |
| backup-1, backup-11 | A disk from before a loss came back at a full restart with its label whole, missing and garbled. A backup saved just after the resume then took its place. Also with a resume by 71001ba (f04101d4, 383bed7b) | Held |
| backup-5, backup-16 | A second resume met a disk and a backup of the lost history, and then ran a day behind from an old copy of the operator's folder, and was killed and repeated (f04101d4, 383bed7b) | Held |
| backup-10, ledger-1, backup-14 | Five replicas went back to snapshots of 71001ba. The one with a later `high-water` was killed four times as it started, and two were killed in the resume from one newer backup (f04101d4) | Held |
| ledger-1, backup-14, core-7 | After a rollback, opening the surviving `high-water` or `last-block` failed for a moment | annal-1 |
| history-1, core-1, core-5 | With eras on disk from 71001ba, the leader's pages, runs or manifest were damaged or deleted while a peer was emptied or paused, or all restarted. An old note was claimed after each (383bed7b) | Held |
| core-7, core-3, reports-6 | Under load all replicas restarted about 25 times, with one to all reads of the log, bodies, ledger or archive failing in one of six ways (383bed7b) | Held |
| core-7, core-3 | Each `open` and `stat` of a start failed in turn on every replica, with sound disks and with restored ones | Held |
| core-6, record-5, record-12 | Fifty faults under load: lost answers and then kills, pauses after catching up, and rebuilds over links that broke. All 345 tips and 1,887 payments stayed | Held |
| operator-3, backup-6, backup-9 | A backup of five by 71001ba was resumed by the last two, which were killed meanwhile. Then one disk of two was lost, and two of four (383bed7b) | Held |
| core-2, ledger-2, reports-10 | Twelve full restarts with dates 40 s off, three days ahead or in 1970, some with damaged clock notes or an empty disk. No machine rebooted (383bed7b) | Held |
| operator-4, core-4 | A key was replaced behind a cut and the third replica crashed. Four followers, and then two, reached only the leader | Held |
| ledger-11, ledger-12 | Cuts fell within a step of an addition, and the replicas that were cut off restarted. No stale tip was served, and the majority went on | Held. Twice in about 15 runs a restarted follower then stayed `held` behind a new leader, once for 90 s. The cores were overloaded and the links were proxied, and it could not be made to repeat |
| reports-3 | Every node wrote to a stopped terminal, through a rolling restart and a resume | Held |
| reports-1, backup-17 | Every segment in a shared folder read as zeros across a full restart, and came back. Later the store lost all of one replica's segments (383bed7b) | Held |
| backup-4, ledger-6 | A backup was saved into the replicas' store, and the folder of manifests was hidden for 8 s. The saved one was restored many prunings later (383bed7b) | Held |
| backup-13 | Part of both open segments became zeros, and all replicas were then restored from that replica's backup (383bed7b) | Held |
| backup-15, ledger-8 | Each kind of file in `data/` was deleted, halved and flipped before a save. Whatever was called saved was restored on all, resumed and audited (383bed7b) | Held |
| backup-2, backup-8 | A save met a missing or short segment in a store that had its mark. Saves were killed, and run two at once. A restore met a store that was zeroed, cut and garbled (383bed7b) | Held |
| ledger-7 | Each kind of object in the folder of saved backups rotted in turn before a save and a restore | Held |
| ledger-6, backup-2 | 166 saves each met two failing calls of `open` or `stat`, with ESTALE or ENOENT | Held |
| reports-2 | Reads and writes of a folder store hung in the middle of calls, across a stop and two starts | Held |
| reports-5, reports-6 | One sector was unreadable in each of eight kinds of file, and backups had to go on | Held |
| reports-7 | A check and a restore were paused for longer than seven backups take | Held |
| ledger-9 | Six bad keys files, locations and endpoints | Held |

Every bug under the two headings was tried. Not tried: the rules of core-2 and ledger-2 for machines that reboot, record-12's power cut and whether a broken transfer goes on where it stopped, and any store on S3.
