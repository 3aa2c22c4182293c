# History in object storage

A replica's disk grew by 425 bytes a transaction, or 44 TB a year, and the chain stopped when it was full. A backup needed a stopped replica.

[A later entry](true-backups.md) changes the default, the backups and what is read again.

## What goes to the store

| Option | For | Against |
|---|---|---|
| Blocks by height, in one copy that all replicas share | A fifth of the bytes | A second format, with its own index and its own checks. Replicas must agree on who writes. After a restore two chains have the same heights, so every read has to prove which it got. A folder that is not really shared loses blocks |
| **Each replica's segments, as they are** | Nothing is encoded or indexed again. Locations and checksums work unchanged, and so does the repair from a peer. It is right whether or not the store is shared | One copy for each replica |

We took the second by reasoning, and did not build the first. Its cost is the bill for five copies. Its gain is that the
store is never asked "what is block N?", so a block that a restore lost cannot come back, and no rule has to say so.

## The default

A default folder that is always on would share the replica's disk. It would write every byte twice and free nothing. Worse, it would
move blocks out of `data/`, so that the backups which operators already take would quietly stop being whole. So the default
folder counts only once the operator has put it there.

A mount point is there even when nothing is mounted. Every old block would then look damaged on every replica at once, and new
segments would be "verified" on the wrong disk and dropped. Hence the mark: an object with a random name, which the data folder
remembers. Without it a missing object is an outage, and nothing is written or dropped.

## Keeping the store off the commit path

The archive is read from many threads, among them its own writer, which a commit can wait for. Auditing each caller would hold only until the next
change. Instead a read from the store fails at once unless its thread has opted in. Reading the code for this found three indirect ways in:

- The cache of old blocks made one reader wait for another's load. It no longer does.
- A peer that follows the log asks for each block's proof, which is in the block's index. Indexes are in other segments than
  entries, so a small limit would have dropped them while the log still held the entries. They now stay as long.
- The log purges in memory before it does on disk, and learns a location only after the sync. So a segment must be out of the log at two
  looks, between which the log has synced all that it had.

## Backups

A backup is the checkpoint and the archive, with no log. The archive is always ahead of the checkpoint, and without the log those blocks are lost, so
a restore cuts the catalog, the chain tree and the mailbox back. The chain tree is the subtle one: nodes that cover later blocks lie in the middle of the file.
With no log there is no vote either, so a replica starts in its checkpoint's term.

The first plan uploaded a growing segment's last piece again and again under one name. An upload that timed out could then land after a
longer one, and cut a segment that had been dropped. Growing segments now go into the backup by hash, and `segments/` gets only final bytes.

## Measured

`tally bench` on the evening peak at a fifth of its rate for 55 s, with 100,000 wallets, 3 replicas, a folder as the store and a development build. The limit was 8 MB, or
about 7 s of blocks. 40% of the claims came 15 to 25 s late, when no replica held their notes. A checkpoint came every 24 blocks. The machine was overloaded by other
work and the generator ran late in every run, so the waits are only a rough comparison. CPU is that of the store's threads on all three replicas.

| Store | Blocks on one replica's disk | Transactions/s | p99 wait | Longest stall | Store's CPU | Audit |
|---|---|---|---|---|---|---|
| None | 68 MB and growing | 3,235 | 675 ms | 63 ms | | Clean |
| On the replicas' own disk | 7.5 to 9.2 MB from 18 s on | 2,361 | 5,259 ms | 1,303 ms | 4.8 s | **Failed**: one outcome was learnt 0.3 s too late. 87 reads failed too |
| The same, again | 7.8 to 9.6 MB | 2,697 | 6,129 ms | 747 ms | 5.8 s | **Failed**: one outcome, 0.1 s too late |
| In memory (tmpfs), shared | 7.6 to 9.2 MB, beside 65 MB a replica in the store | 3,320 | 749 ms | 196 ms | 3.8 s | Clean. No read failed, and no note was left unclaimed |

We blamed the first failure on the busy machine. The control showed that to be wrong. With the store off the disk the waits were the control's again, so the cause
is the shared disk, most likely the store's syncs and deletions in the same journal as the log's. That is one more reason not to make the default folder there.
A gentler run on the shared disk (20 MB, three quarters of the load, a checkpoint every 80 blocks) stayed level and audited clean, with a p99 of 2.5 s.

The store's threads took about 20 µs a transaction, far more than we wanted. But that limit makes segments of 0.5 MB, checkpoints came 20 times as often as usual, and
the fixed costs fell on a fifth of the peak's load. To find the cost at real sizes we gave a replica four segments of 256 MiB. Copying them, reading them back twice
and dropping them took 4.5 s of CPU, or 4.2 ns a byte. At about 360 bytes, a transaction costs each replica 1.5 µs. That leaves out
the backups, and S3's signing and TLS. With no store, none of this code runs.

## Not done

- The nullifiers, the mailbox index, the catalog and the chain tree stay on the disk.
- Nothing scans the store. Damage is found before a drop, and when a block is read. `tally audit` reads each block from one replica.
- Segments are never deleted from the store, even those of a replica that was replaced.
- It has not run at the full peak, or for longer than minutes. What deleting a 256 MiB segment does to the log's syncs is not measured.
- It has run against MinIO on loopback, and never against Amazon or over TLS.
