# Backups

**Problem.** A replica's disk grows by about 450 bytes a transaction (33.9 MB of bodies and indexes for
76,189 transactions of the evening peak), which is over 100 GB a day. A backup has to be incremental,
checkable, and quick to restore.

**Options.** We built only the last.

| Option | For | Against |
|---|---|---|
| Export blocks through the API, and replay them to restore | No stop, and independent of the disk format | Restoring replays all history, and a Raft log would have to be invented for it |
| Copy the files of a running replica in a careful order | No stop | Its safety would rest on the write order of four stores, which any change could break silently |
| Freeze the process for the last pass | A short pause | A backup that is killed leaves the replica frozen |
| Copy while it runs, then stop it and copy what changed | Knows nothing of the formats. The folder's lock proves that the copy is of one moment | One replica is down for a planned restart |

A mirror of the folder would have been simpler than a store of chunks, but the pass on the running
replica would then overwrite the only good backup with an inconsistent one. With chunks named by their
hash, a backup exists only once its manifest is written, and older ones cost almost nothing to keep.

**Measured** (busy machine, test build, page cache warm, one run each), on a replica with 3 million accounts
and 276 MB: a first backup took 0.61 s, a second with nothing changed 0.06 s, and checking both 0.76 s. We
have not tried it on terabytes.

Files are skipped by size, inode and change time. A file that changed within 2 s of the earlier pass is
read again, because a second write in the same clock tick would leave the same stamp.

**What a restore cannot do.** The rejoin gate makes restoring a minority safe. Restoring a majority
loses the blocks after the backup, receipts included. [lost-blocks.md](lost-blocks.md) makes that an explicit event.
 `restore` refuses a folder that holds any data, so that it cannot be the cause of such a loss.
