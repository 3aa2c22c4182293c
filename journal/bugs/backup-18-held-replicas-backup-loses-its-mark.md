# backup-18: a held replica's backup is restored as if it were sound

**Found by** a model that read the code. It is a sibling of [admin-4](admin-4-held-replicas-backup-outranks-a-good-one.md).

**How it showed.** All replicas were rolled back and held, and one was saved. Their later disks were then put back, and they served again. A restore of that backup beside them succeeded, although its last blocks are not theirs and its chain has the same name.

**Cause.** A restore left out `data/loss`, since an announcement is only for the disks of its time. The same file is all that marks a disk as doubted.

**Fix.** A restore drops an announcement and keeps a doubt. It refuses a doubted backup if other replicas serve its chain.

**Test.** `a_held_replicas_backup_does_not_join_replicas_that_have_the_lost_blocks` fails on 1c8e7297.

**Cost.** Such a backup, restored with `--chain` or while the others are down, can hold them until a resume, as its disk would have.
