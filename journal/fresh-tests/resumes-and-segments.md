# A fresh test of the fixes to the replica, backups and resumes

Commit tested: a77e1c74, or fc65cc33 in the rows marked *. Each scenario ran on real processes, with three replicas.

| Bugs | What was tried | Result |
|---|---|---|
| crane-3 | The find's script, with a rotten backup* and with an unfinished rebuild. | held |
| crane-3 | A lost history, with 20 payments, was put by hand in every `replaced/`. Every copy of three blocks of the new history, at lost payments' heights, was made to rot, and so was one block that both histories share. One replica was restarted and one emptied. The shared block came back, and no lost one did. | held |
| crane-3 | The resume went on from a disk with three rotten blocks, while the replaced disks had rot elsewhere, and replicas were killed eight times afterwards.* 5a1d0032 fails the plain form of this. | held |
| crane-3 | The resume was cut off as a disk was set aside or just afterwards*, and repeated. Once a second resume followed, and once the old segments had left the disks. | held |
| crane-3 | The same on data of 71001ba, with a cut and kills, and with the default settings. Each replica was then saved without `replaced/`. In one run a save rightly refused rot that no read had met yet. | held |
| crane-3 | While every replica lacked a block, `replaced/` was swapped 108 times for copies with deleted, cut or garbled files. No replica stopped, and a sound copy then filled the gap. | held |
| crane-1 | The find's script*, also with the other disks empty, with the survivor saved and restored, and with every note of the loss damaged. | held |
| crane-1, backup-5, backup-10 | A backup of an old chain was forced beside a survivor of a chain that had served, and the resume refused it. backup-10's script was run again. | held |
| crane-2 | The find's script.* | held |
| backup-13 | The find's script. | held |
| backup-13 | Sound segments left the disk, those of 71001ba too, while one with a torn tail and one with a tail of zeros stayed.* | held |
| backup-13 | Segments of two pieces left the disk, one after its second piece had rotted in the store. The backups were whole. | held |
| reports-2 | The find's script, with a store whose mount hangs. | held |
| served-2 | A real drill's gateway ran during a resume, which refused, and went on once it was stopped.* | held |
| served-2 | A real lost charter, from after one resume or two*, was kept by a resume from an older copy of the operator's folder. | held |
| anvil-3 | The find's script, a listing that fails for 1.5 s or for 4 s, and SIGTERM during the pause.* Only the error of 4 s set the log aside. | held |
| anvil-3 | In 130 starts, one open, stat or listing in the data folder failed, a different one each time (87 of them*). Nothing was set aside. Two starts took over 25 s on overloaded cores, which two repeats of that stretch did not show. | held |
| anvil-4 | The find's script, also with the third disk lost, with damage that passes, and with a checkpoint at every block. | held |
| anvil-4 | A damaged manifest, a deleted file, a cut file, and a kill just after the mending. Each was followed by a restart of all and an audit. | held |
| tests-5 | All were restored with `--allow-damage` from a backup with a damaged log, with an empty archive and with a synced one. With fc65cc33's restore, block 0 was called damaged. With this one it was not. | held |

Not tried: five replicas; a real loss of power; for backup-13, a disk that misreads the same bytes twice; for anvil-4, an era on disk; for crane-3, set-aside blocks from before a change of replicas' keys; and the parts of reports-2 and served-2 that the README lists as open.
