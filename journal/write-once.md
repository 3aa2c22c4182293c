# Block bodies: written once or twice

## The problem

The usual design writes each batch to the Raft log, and again to a block file once it commits. At 400,000
transactions/s of about 490 bytes, each replica takes 200 MB/s. Three replicas on one disk then write 600 MB/s if
they write once, and 1,200 MB/s if twice. The disk was known to manage 500-900 MB/s.

## The two designs

- **Twice.** The log holds payloads until it is purged, and the archive keeps its own copy.
- **Once.** The log appends payloads to segment files that are never deleted, and raft-log holds only each
  entry's position and a 16-byte location. The archive keeps locations. Purging the log drops index records only.

We first compared them at the level of the log, with `crates/ledger/consensus/examples/log_throughput.rs` (edbecba): three
replicas in one process, on mutual TLS and real syncs. With `--twice`, each replica's machine writes and syncs every
payload again on a thread of its own, and an entry counts when that copy is durable. That shows the cost of the
extra bytes and syncs. The whole ledger came later, and is at the end of the figures.

## Figures

`cargo run --release -p tally-consensus --example log_throughput -- --folder DIR --seconds 6 [--twice]`, which d92b42f holds: 200 MB/s
offered in 500 KB entries, six alternating pairs. The 32-core machine was busy (load average 77-128), and its disk
shared. The wait runs from when an entry was due until a replica's machine had it durably.

| Pair | Once: MB/s | p50 | p99 | Twice: MB/s | p50 | p99 |
|---|---|---|---|---|---|---|
| 1 | 172 | 558 ms | 889 ms | 169 | 165 ms | 965 ms |
| 2 | 196 | 21 ms | 96 ms | 147 | 24 ms | 1,600 ms |
| 3 | 200 | 7.5 ms | 75 ms | 182 | 21 ms | 632 ms |
| 4 | 198 | 24 ms | 126 ms | 180 | 78 ms | 656 ms |
| 5 | 200 | 6.6 ms | 29 ms | 189 | 17 ms | 468 ms |
| 6 | 200 | 3.5 ms | 13 ms | 195 | 6.3 ms | 253 ms |

Writing once kept up in five runs of six. Writing twice never quite did, and in those five pairs its p99 was 5 to
19 times longer. Offered 600 MB/s, writing once carried 338 and 446 MB/s and refused the rest. No run had an election.

At the evening peak (`--rate 7.5 --entry-bytes 20000`) the choice hardly matters: p50 4.0 and 2.7 ms once, against 5.8
and 3.5 ms twice. Six-second runs may flatter both designs if the host caches writes.

**End to end.** In 8780f33 (reverted by d9c9f54) the archive writes and syncs its own copy of each block's entries, after the
receipts have been released. It is the plainest form of "twice", and does not delete the log's copy.
`tally bench-ledger --seconds 30`, 420,000 offered a second, in alternating runs with clean audits:

| | Committed a second | p99, ms |
|---|---|---|
| Once (f9448c9) | 412,652; 416,464; 416,268 | 810; 648; 833 |
| Twice | 309,437; 317,678; 323,681 | 1,369; 1,175; 1,280 |

Builds or tests ran beside some of these. The host's cache takes the first 15 GB or so, so a longer run would be worse for "twice"
([ledger-speed.md](ledger-speed.md)).

## What writing once costs

- **Two syncs in a row** for each commit: the segment, then the index. Syncing them together would let the index name a
  payload that a power cut had lost, and every such cut would look like damage. The two run on separate threads, so one group's
  index sync overlaps the next group's write.
- **Dead space.** Entries that never commit stay in their segment. That is at most one backlog for each change of leader.
- **A checksum for each 4 KiB** rather than each entry, because the archive reads single notes out of 2 MB batches.
- **Locations are local**, so they cannot travel in a checkpoint. A rebuilt replica fetches old blocks and appends
  them to segments of its own.

## Keeping the ledger out of Raft's way

openraft's apply worker reads every committed entry that it has not applied into memory at once. A restart that
replays a minute at 200 MB/s would need 12 GB. So the state machine that openraft sees only moves a mark, and a
separate task feeds the ledger 4 MiB at a time. That task also waits for the local sync, which openraft does not:
a leader can see an entry commit on two followers before its own disk has it, and must not attest it yet.
