# Bodies through the leader, or straight to each replica

## The problem

The leader sends every batch to every follower. [Between machines](several-machines.md), one stream from the leader
held a follower to about 150,000 transactions a second. The leader also took in 193 MB/s to commit 124, because a gateway
sent a refused batch again, whole, every 20 ms.

## What we built

| Name | Commit | How it works |
|---|---|---|
| Resend | ba02c91 | The starting point |
| Line | 9abfa5f | A busy leader holds batches in the order they came, within 256 MiB and 5 s |
| Direct | 2a36840 | Line, and a gateway sends each batch of 32 KiB or more to every replica. Appends name it by its hash |
| Four connections | 46fefbd | The same names, but the leader sends the copies, over four connections to each follower |

Line stayed. b39514f takes the other two out. Both were measured on top of 9abfa5f, and rebased afterwards.

**Direct leaves Raft's argument alone.** A replica keeps copies in memory, the newest 512 MiB. The follower's transport puts
the bytes back before the gate and Raft see an append, so it acknowledges only what it has stored whole. If a copy is
250 ms late, the stream fails, and the leader sends that follower whole entries for 5 s. Tests cover a missing copy, a
wrong one, a full stash and a change of leader. We had feared "a second way for committed data to be missing". That comes
only with digests in the log itself, which would also need fetching and the collection of orphans. We did not build that.

**Each replica hashes its own copy,** so that a lying gateway cannot make two logs differ. The batch's digest would not do: it
leaves out the proof, and it takes decoding to get. We used BLAKE3, and did not time it against SHA-256.

## When the leader's link is full

We could not get separate machines for these runs. On one 32-core machine, each of three replicas had a network namespace and
a link held to 1 Gbit/s each way (`tc tbf`), which is what the sizing asks for. The links add no delay, and the four
gateways' own links had no limit. Other work kept the load average between 25 and 76.

`tally bench-ledger --cluster DIR --accounts 1000000 --seconds 15 --rate 230000`, each run on a new chain. Line, Direct and Four
connections took turns. Resend's runs came last. Every audit was clean.

| | Receipts/s | Taken/s | p99, s | Leader in, MB/s | Leader out, MB/s |
|---|---|---|---|---|---|
| Resend | 48,084; 70,039; 65,558 | 95,000; 101,000; 102,000 | 8.0; 7.3; 8.3 | 90; 98; 94 | 115; 115; 113 |
| Line | 51,119; 74,918; 81,808 | 108,000; 111,000; 108,000 | 7.2; 9.0; 7.3 | 60; 58; 59 | 116; 118; 119 |
| Four connections | 59,092; 62,565; 53,227 | 92,000; 92,000; 79,000 | 7.0; 10.0; 9.6 | 47; 48; 47 | 119; 118; 119 |
| Direct | 228,644; 153,425; 230,604 | 230,000; 170,000; 230,000 | 0.5; 6.3; 0.6 | 107; 72; 107 | 34; 21; 33 |

"Taken" is offered less refused. Receipts trail it because the wait grew throughout these short runs, so it is the fairer measure
of a full link. In Direct's second run the machine was the limit: the generator could offer only 189,000.

One run each at other rates: Line carried all of 100,000 a second, with a p99 of 470 ms. Offered 350,000, Direct committed 255,219
with a p99 of 1.4 s. Every replica's link was then full on the way in, and no copy was missed.

So **Direct doubles what such links carry**, and Line cuts what a busy leader takes in by over a third.

**Four connections were a wrong guess here.** We had called them the cheaper first step. They can help only where one stream is slower than
the link, as between the virtual machines, and that case is still unmeasured. On a full link they lose: copies came late three or four
times a run, and entries then crossed twice.

## When the processors are full

`tally bench-ledger --accounts 1000000 --seconds 12 --rate 250000` on loopback, in turns. Both kept up, but for one run of Line at 245,803.
CPU is that of all processes, the generator and the audit included.

| | CPU, s | p50, ms | p99, ms |
|---|---|---|---|
| Line | 320; 303; 296 | 239; 290; 229 | 380; 847; 361 |
| Direct | 331; 318; 315 | 262; 355; 257 | 412; 675; 458 |

Direct costs 3 to 6% more CPU and 23 to 65 ms at the median, and fills 512 MiB on each replica. In two pairs most of the extra time was the
kernel's, which points at the stash's fresh memory rather than the hash. We did not profile it.

We first compared them at 420,000 offered, for 20 s. Line gave 291,879, 213,684 and 405,142, and Direct 200,137, 296,640 and
386,429. Those runs show only how busy the machine was with other work.

## The choice

Bodies go through the leader. It is the slower design on a full link, and we chose it because:

- The evening peak is 17,000 a second, and 1 Gbit/s carries six times that. We expect few of its batches to reach 32 KiB, so Direct
  would be idle until a storm, which is a bad time to first use a path. We did not run the peak with it.
- On one machine, where the ledger's top rate is measured, CPU is the limit and Direct only costs.
- It is 470 more lines with its tests, a new dependency, two more calls, and a way for one gateway to stall a follower
  for a third of a second in every five. It never went through the fault runs, and the simulation replaces the transport that it lives in.

A network that needs more than 100,000 a second should first get faster links. If it cannot, 2a36840 is the design to bring back.

**Still open:** on a full link, waits reach 7 to 9 s at p99 with or without Line, and receipts fall well below what the link carries. Admission
bounds what has no block proof, but the feed of blocks and the reads share the leader's link. We did not find which of them holds receipts up.
