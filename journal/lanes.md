# Lanes against copies

## The problem

On three machines the ledger ended at 279,000 transactions a second on the best links, and near 100,000 on ordinary ones, with
no thread busy. Every batch crossed the leader's link once for each follower. We wanted 400,000 on three 8-core machines, and
a million with more machines.

We built both rivals on the same code. **Copies ship, and lanes stay in history.** 2cfa87a has both, and its `docs/lanes.md` has the
lanes' rules. 334456d takes them out.

## What one transaction costs a replica's machine

| Bytes, with 3 replicas and 9 gateways | In | Out, the busiest replica | On the busiest link between replicas |
|---|---|---|---|
| One log | 422 | 844 | 422 |
| Three lanes | 422 | 281 | 141 |
| Copies | 422 | none | none |

Each replica also sends about 216 bytes of feed, and writes about 550 to its disk. At 400,000 a second that is 220 MB/s, and the
test machines' disks took 170 to 340.

| CPU with copies, on the slowest of three machines at 383,000 judged a second | µs |
|---|---|
| Judging and the trees | 7.2 |
| The kernel and the virtual network | 3.9 |
| TLS, decoding, the intents' ids and the feed | 2.5 |
| The log, the archive, checkpoints and reads | 2.6 |
| **All** | **16.2**, so 8 cores end at 490,000 with none idle |

## Lanes, as built

Beside today's log, the head, each replica led one more Raft log of batches, behind its own rejoin gate. Before each close the head's
leader wrote a **cut**: how many entries of each lane its own member had seen committed. The chain was the head with each cut
replaced by those batches. The ledger, the archive, backups and the audit did not change, since all logs wrote into one folder of segments.

Writing the rules down first paid. Small exhaustive searches (102,132 states for a gateway that changes lanes, 627,447 for disks that are
emptied and rolled back) passed, and failed with each of five rules broken:

- A gateway must keep a batch until a cut has placed it, and must send again even those that were stored. Else a child passes its parent.
- A cut may name only what is committed.
- A member that jumps ahead in a lane must bring the ledger's checkpoint with it. Else the last copy of a block can go.
- A lost disk must count as lost until all its logs have caught up.

Cuts named counts and not Raft positions, because after a loss of blocks a term can be used again. Gateways used the lanes only under load,
since a second commit costs a round trip and a half. It ran in the simulation (32 seeds) and under all the replicas' end-to-end tests. We planted no breaks in
the simulation, as lanes had lost by then.

What went wrong on real machines:

- With batches in the head too, each close waited behind them on a slow link, 290 ms, and that held up every lane. We gave the head none.
- A quarter of the log was duplicates. We blamed gateways that changed lanes, and made them finish a stream first. It changed nothing:
  the cause was the load generator's client, which copied every call in flight to a second gateway after 25 ms of silence.
- Three logs fill a segment three times more slowly, so the rule that drops a flood from the page cache never fired. That cost 0.4 of a core.

## Copies, as built

[The earlier design](direct-bodies.md), with four changes ([the rules](../docs/copies.md)):

- The gateway tells the leader who was sent a copy. A follower that one gateway cannot reach is therefore not stalled.
- An entry is named to a follower only once, so a miss costs one resend and not five seconds of whole entries.
- A follower drops a copy when it has used it, so the memory is reused and 512 MiB is only a limit.
- Copies start by load, which every replica counts, and not by a batch's size.

The first version held one copy of each batch. A batch that was offered twice was named twice, so both followers missed it, and two misses sent
whole entries over the slow links for 10 s. Offered 340,000 a second it committed 233,000. Counting the copies ended the misses.

## The race

Three 8-core replicas on a virtual network, on hosts that others shared. The **slow** three had 42 to 70 MB/s a stream from the first
replica to the others, and the **fast** three had 126 to 241 everywhere. These are single runs of 30 to 60 s, so differences of a tenth mean nothing.

| Committed a second | Slow | Fast |
|---|---|---|
| One log (447d41e), offered 160,000 | 105,000, p99 7 s, with a replica 6 s behind | |
| Three lanes | 165,000 and 180,000 | 251,000, p99 3.9 s |
| Copies, on the same code | 282,000 and 318,000 | 306,000, p99 1.2 s |
| The earlier design as it stood (2a36840), offered 240,000 | All, p99 0.5 s. Its parent: 58,000 | |

The rows of lanes and copies both carry the generator's duplicates, 15 to 25% of what was judged. Lanes divide a link's load by three, and
copies take it away. Lanes did not double any row, and copies did, with less code and with no new rule that safety rests on.

## What ships

[older-figures.md](older-figures.md#throughput) has the final runs. The slow three made 355,791 a second in their first, about 142,000 by a replica's counter in their second, and 118,853 in their third.
In the second the replicas were mostly idle and their blocks prompt, so we suspect the gateways' links, but we did not find the cause. A third run on the fast three was made, but its figure was not collected.
The five-minute run deleted old segments to fit its disks, and so could not be audited.

Once the links were out of the way, we followed the profile:

- **A block's summary** took 120 ms of each second on the ledger's thread, mostly in page faults. It is now allocated once, and
  a large one is made beside the next block's judging. With that and the end of the duplicates, the fast three went from 306,000 to 343,000.
- **The trees** went from 252 to 238 ms of CPU for a block of 45,000 (`measure --spent 3000000`). Sharing the descent between lookups gave
  most of it. Cloning while planning, and keeping more spare buckets, were each within the noise.

## What was missed

**400,000 on three machines.** At 366,000 judged a second the replicas had 1.9 to 2.4 of 8 cores idle and wrote 215 MB/s, and no thread
was busy for more than 55% of the time. But applying a block took 80 to 92 of its 125 ms, in steps that each wait for their slowest worker, and a
checkpoint ran for 4 s beside it. The ledger's 2.7 cores were hashing (0.44), planning (0.38), building nodes (0.37), lookups (0.34), reclaiming (0.20)
and the allocator (0.17). Trees written in place would save about a quarter of that, a ninth of the machine. We did not build them, as readers
and checkpoints rely on a tree that does not change.

**A million, with lanes on machines of their own.** We did not build it. Taking the bodies off a replica's machine leaves judging, the trees, the feed
and the checkpoints, about 11.5 µs by the table above. So 8 cores would end near 560,000 if they were as busy as now, which is not twice
what copies give. At a million, judging and the trees alone need 7 cores. The next step is therefore a larger machine, or the trees split between
machines. It is not more logs.

## Still open

- Every gateway is sent the whole feed, and more load needs more gateways. With nine, a replica that feeds four or five sends 125 MB/s.
- In one run on the slow three a follower stayed 3.3 s behind. We did not find why, and did not see it again.
- The simulation replaces the transport that copies live in, so only the end-to-end tests and these runs cover them.
- We did not run the evening with and without copies. Its peak is half the load at which they start, and a test checks that a calm network sends none.
