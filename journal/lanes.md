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

RESULTS
