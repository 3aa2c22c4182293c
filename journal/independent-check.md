# The independent check

The Rust tests share their encoding, hashes and trees with the code that they test, so they cannot see
a mistake that both make, or a page of the docs that is wrong. `tests/independent` was written by a model
that read the project's goals, the docs, the `.proto` files and `--help`, and no Rust source or journal.
[PROMISES.md](../tests/independent/PROMISES.md) lists what it checks and what it does not.

## Choices

- **Record first, judge later.** The client only writes a record, and the checks only read it. That is what
  lets a test doctor a record: 40 doctored records cover the 32 checks.
- **Every root of every block.** The plan allowed for sparse roots at a few heights only. It was not needed:
  four processes, each with a quarter of the keys in bare tuples, keep up with the evening peak on about 1.2
  cores. The verdict comes about 2 minutes after the run, most of it spent on the client's own answers.
- **No server's clock is believed**, since the faults move them. Block pace and staleness are bounded from
  the client's monotonic clock. "A few seconds old" was fixed at 10 s before the first run.
- **The chain is copied as it grows**, and compared with every replica at the end. A reverted block then
  shows even if no receipt of the client's was in it.

To see it fail on a real system, all three replicas were rolled back 4 s at once, which the guarantees
exclude. It flagged 11 checks, among them `COPIES_AGREE` (109 blocks' copies) and `ONE_HISTORY` (180 answers).

## The final runs, on separate machines

Each replica, gateway and dispatcher had its own 4-core virtual machine, on a tunnelled network with round trips of
3 ms or more. 1,008 provers of 4 timer slots ran in 12 processes on three more. The load was `evening-peak.toml` for
610 s in four parts, on four 6-core machines, and the checker had one of 8. A supervisor restarted any process that ended.
Seeds 7003 and 7005 drew the faults' order, targets, sizes and times before the first run. The runs at fdf2007 made findings
9 to 11, and the same two plans were then run once each on the final commit, **de9decd**.

| Commit | fdf2007 | fdf2007 | **de9decd** | **de9decd** |
|---|---|---|---|---|
| Replicas, and seconds | 3, 620 | 5, 620 | 3, 620 | 5, 620 |
| Notes in an era | 1,000,000 | 16,777,216 | 1,000,000 | 16,777,216 |
| Transactions replayed | 9,683,337 | 10,143,341 | 10,030,057 | 10,170,651 |
| Blocks | 2,396 | 2,705 | 2,340 | 2,738 |
| The client's calls | 323,101 | 479,255 | 398,509 | 423,867 |
| Oldest read, and longest stall | 16.6 s, 16 s | 2.4 s, 17 s | 2.8 s, 15 s | 2.6 s, 14 s |
| **Violations** | 8 of `FRESH` | 0 | **0** | **0** |
| Crashes, but for a replica's exits on a full disk | 9 | 0 | 0 | 0 |
| `tally bench`'s violations, and its `late_by_the_clock` | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Its taps that gave up unpaid, of 6.1 million, and the longest from a tap to that answer | 80,272, 70 s | 356, 34 s | 452, 38 s | 8, 33 s |
| The busiest merchant: most notes behind, longest lag, behind at the end | 105,674, 110 s, 63,104 | 7,543, 19 s, 0 | 16,388, 19 s, 0 | 17,022, 16 s, 0 |
| A replica's start after a power loss, until its log is open | 1.3 to 4.0 s | 1.5 to 4.8 s | 0.8 to 3.7 s | 1.3 to 4.3 s |
| The same until it serves, but for one of five that was paused meanwhile | 3.8 to 9.1 s | 3.8 to 12.1 s | 3.3 to 9.3 s | 4.5 to 15.6 s |
| Blocks misdated while all clocks were wrong; at other times | 23; 0 | 91; 0 | 64; 0 | 91; 0 |
| Of 13 damaged blocks: named in its log, only cut off with the Raft log, served damaged | 9, 1, 0 | 10, 3, 0 | 13, 0, 0 | 10, 3, 0 |

Each run had these 53 faults, some of them overlapping. Every role suffered each kind of fault but the last row's.

| Fault | In each run |
|---|---|
| Power loss with unsynced writes dropped: one machine, all replicas | 6, 2 |
| Pauses of 2 to 17 s; the leader paused; the leader killed | 5, 2, 1 |
| Partitions: two-way, one-way | 6, 5 |
| Disks: slow, full. The roles that keep no data had their logs there | 5, 5 |
| Packet loss of 6 to 26% | 4 |
| Clock jumps: one machine (30 s to 400 days), the leader (400 days ahead), all replicas (an hour ahead with 3, back with 5) | 4, 1, 1 |
| A replica emptied; rolled back; damaged. Only ever the same minority | 2, 2, 2 |

In the last run, a power loss ended the script that would have put the leader's clock back. So one replica stayed 400 days
ahead for the last 130 s.

**Damage.** The first fault flipped a byte in the bodies of 8 old blocks, the indexes of 2 more and a mailbox run. The second
did so in the bodies of 3 blocks that the log still held. Each flip was synced and dropped from the page cache. The replica
was then killed, and asked for exactly those blocks until it served them. It raised an alarm each time, refused
meanwhile, and in the end served the same bytes as its peers. In the first run it named only 7 of the 10 old blocks. It was
still fetching blocks after a wipe, and its restart counted the other three, the last that it had fetched, as missing again.
The flip in the mailbox run was reported in every run but the third, where that page was probably never read.

What the runs do not show:

- **Speed.** `tally bench` calls them invalid as measures of it, and the proofs were timers.
- **The exact state of finding 9.** The same stall came again at de9decd, but the follower that was cut off held the last block.
- **Finding 10 under load.** At de9decd that gateway logged nothing while its disk was full. In a separate trial with no load,
  all four roles started, served and stopped cleanly with their output on `/dev/full`.
- **Late answers while all clocks are wrong.** `tally bench` goes by header times, so its deadlines say nothing of those 16 and
  23 s, nor of the first run's last 70 s.
- **Torn writes.** A power loss dropped whole unsynced writes, and never half of a 4 KiB block.

## Earlier runs at the peak, on one machine

No separate machines could be had for d88dda7.
These runs used fault plans that had been drawn for such machines, on one with 32 cores. Each host had
its own network namespace, wall clock and ext4 image. A power loss shut the image down without a flush, and a slow
disk was frozen for 0.2 to 1.5 s at a time. The load was the full evening peak for 610 s, with timer proofs from
4,020 slots in 60 processes. Each plan was run once at this load, after a 60 s trial of the first at 1%, which was clean.

| Commit | d88dda7 | d88dda7 |
|---|---|---|
| Replicas, and seconds | 3, 620 | 5, 620 |
| Notes in an era | 1,000,000 | 16,777,216 |
| Transactions replayed | 10,092,559 | 9,984,704 |
| Blocks | 2,267 | 2,338 |
| The client's calls | 460,823 | 467,661 |
| Oldest read, and longest stall | 2.5 s, 18 s | 2.3 s, 22 s |
| **Violations** | **0** | **0** |
| `tally bench`'s violations, and its `late_by_the_clock` | 0, 0 | 0, 0 |
| Its taps that gave up unpaid, and the longest from a tap to that answer | 2,400 (0.04%), 35 s | 63,437 (1.0%), 39 s |
| The busiest merchant: most notes behind, longest lag, behind at the end | 8,116, 19 s, 0 | 5,226, 24 s, 0 |
| Crashes, but for exits on a full disk | 0 | 0 |
| *Faults drawn* | 50 | 50 |
| Power loss with unsynced writes dropped: one host, all replicas | 5, 2 | 6, 2 |
| Pauses of 2 to 18 s; the leader paused; the leader killed | 4, 1, 1 | 5, 1, 1 |
| Partitions: two-way, one-way | 6, 5 | 5, 5 |
| Disks: slow, full, damaged | 5, 4, 1 | 5, 5, 1 |
| Packet loss of 3 to 30% | 4 | 4 |
| Clock jumps: one host, the leader (400 days and 1 hour ahead), all replicas | 5, 2, 1 | 5, 2, 1 |
| A replica emptied; rolled back | 2, 2 | 1, 1 |

Every role suffered each kind of fault but the last row's and damage. `tally bench` calls both runs invalid as
measures of speed. What they do not show:

- **Damage to bodies.** No replica reported the bytes that were flipped there. One was emptied later, and the other
  lost power 21 s after the unsynced flip, which probably undid it. A damaged mailbox run was found and rebuilt.
- **Outages as long as the earlier ones.** This machine restarts a replica faster than the 4-core ones below, where
  stalls reached 29 and 42 s. So findings 6 and 7 met a milder test than the one that found them.

## Earlier runs on separate machines

Each replica, gateway and dispatcher had its own virtual machine. 1,002 prover processes (timer proofs) shared
three more, and the checker had one. The load was `evening-peak.toml` with its plateau lengthened to 610 s,
from one machine in the first run and from four in the others. A seed drew the faults' order, targets, sizes
and times, and they overlapped. Only a minority of replicas, drawn for each run, was emptied, rolled back
or damaged. A supervisor restarted any process that ended.

| Commit | 90541b3 | 84cafe2 | 84cafe2 |
|---|---|---|---|
| Replicas, and seconds | 5, 620 | 3, 620 | 5, 620 |
| Notes in an era | 1,000,000 | 1,000,000 | 16,777,216 |
| Transactions replayed | 6,133,051 | 9,613,656 | 9,197,558 |
| Blocks | 2,417 | 2,269 | 2,180 |
| The client's calls | 512,237 | 441,701 | 369,836 |
| Oldest read, and longest stall | 17.9 s, 55 s | 2.8 s, 29 s | 2.5 s, 42 s |
| **Violations** | 22 of `FRESH` | **0** | **0** |
| `tally bench`'s `unresolved_payments`; its other counts were 0 | 388,053 | 58 | 0 |
| Crashes, but for exits on a full disk | 0 | 0 | 0 |
| *Faults drawn* | 45 | 45 | 45 |
| Power loss with unsynced writes dropped: one machine, all replicas | 6, 2 | 5, 2 | 6, 2 |
| Pauses of 2 to 18 s; the leader paused; the leader killed | 4, 2, 1 | 5, 2, 1 | 5, 1, 1 |
| Partitions: two-way, one-way | 5, 5 | 6, 5 | 6, 5 |
| Disks: slow, full, damaged | 3, 3, 1 | 2, 3, 1 | 3, 2, 1 |
| Packet loss of 3 to 30%; clock jumps of 30 s to 400 days | 4, 5 | 4, 5 | 4, 5 |
| A replica emptied; rolled back | 2, 2 | 2, 2 | 2, 2 |

Every role suffered power loss, pauses, both kinds of partition, packet loss and clock jumps. Each run also
gave one other machine a slow disk and one a full disk.
`tally bench` calls all three runs invalid as measures of speed. In the last two, 4.3% and 7.7% of its taps
gave up unpaid, as outages outlasted their 20 s.

## Earlier small runs on one machine

| Commit | Set-up | Transactions | Result |
|---|---|---|---|
| A build from just before 025f967 | 4 runs of 150 to 200 s, 3 and 5 replicas, no other load. Random kills, pauses, wipes, rollbacks and damage | 42,196 | No violation, but one read was 7.9 s old, which led to finding 1 |
| 90541b3 | 4 runs of 260 to 400 s, 3 and 5 replicas, 5% of the peak. Network namespaces, and ext4 images shut down unsynced. 184 faults | 1,026,163 | 5 of `FRESH`: finding 2. In two runs `tally bench` counted 2,872 and 848 unresolved payments, with its generator starved of CPU |

## Findings

| | What happened | Outcome |
|---|---|---|
| 1 | A replica or gateway that woke from a 16 s pause answered a new client from 16 s ago. `min_height` was honoured | Fixed in 0b6f908 and 90541b3. The same pauses then gave 0.3 s |
| 2 | A replica that came back in touch served as soon as it was within 10 blocks, however old those were. After a stall, it and the gateways answered from 18 s ago | Fixed in 2a87abf |
| 3 | One leader with a clock 400 days ahead put every later header's time there | Fixed in 2a87abf for a minority of clocks: at d88dda7 four such jumps misdated no block. A jump of an hour on all three still stuck. Fixed in a62c7fc and 66fcc09: times are now right again within a second of the clocks. `tally bench` miscounted its rate and waste after such a jump until 7e16ef9 |
| 4 | After an 18 s stall at the peak, `tally bench` never recovered: 9,500 transactions/s and 130,000 refusals/s for 7 minutes. Its phones shared a few connections, and their retries passed the limit for one connection | Fixed in 84cafe2. The rate now returns to 20,000/s at once ([connections.md](connections.md)) |
| 5 | `tally bench --cluster` panicked on accounts that an earlier run had used | Refused since d22440e, which this check did not try |
| 6 | After a long outage, a few payments (58 of 6.1 million in one run at 84cafe2, 0 in the other) learnt that they failed later than `tally bench` allowed: 60 blocks and 5 s after their last attempt. Every one got its answer, and none was wrong | Partly fixed in the wallet, and the audit now excuses outages ([late-verdicts.md](late-verdicts.md)). At d88dda7: 0 of 12.2 million, by the old rule too. Both rules go by header times, so they say little of the 3-replica run's last 80 s, after all clocks had jumped. By the wallets' own clock every failure was known within 39 s of its tap |
| 7 | Claims wait behind payments, so through two outages and the backlog after them the busiest merchant claimed under 180 notes/s for 160 s, of 1,000 arriving. It then claimed 2,000/s, and was 32,993 behind at the end (86,777 with 5 replicas) | Changed in f91b36e ([pool-admission.md](pool-admission.md)). At d88dda7 it was at most 8,116 behind, in outages, and claimed every note. Phones' claims still waited up to 73 s |
| 8 | After a power loss a replica with 3 million accounts took 15 to 27 s to start on 4 cores, so a loss on all of them stalled the chain for up to 42 s | At d88dda7, on 32 shared cores, such a start took 11 to 12 s and the stalls were 18 to 22 s. At de9decd, on 4 cores, it took 3 to 16 s, and the longest stall was 15 s |
| 9 | After a stall of 16 s, a follower that had been cut off a few blocks behind applied two of those old blocks, and served from them for 0.1 s before it had the rest. A gateway passed its answers on. `min_height` was honoured | Fixed in 5061b13 and 1d16be0 ([freshness.md](freshness.md)) |
| 10 | A gateway whose log was on a full disk aborted at its next line, and at each start until there was room | Fixed in 2bb456a and de9decd |
| 11 | For 8 s the only follower in touch had a disk of 100 operations/s. The slowdown then outlived its cause by 100 s: batches shrank from about 33 transactions to about 1, the log took 11,000 to 19,000 entries/s instead of 530, and the chain made 1.3 blocks/s. A gateway grew to 5.9 GB, and the two logged 569,000 warnings | Fixed in b6809ea and aee6c8c ([batch-collapse.md](batch-collapse.md)). Under the same faults the log took at most 550 entries/s, blocks were at full pace within 10 s, and gateways stayed under 1.2 GB |

No run within the guarantees' assumptions showed a lost or reverted commit, a double spend, a wrong root, a
late or forged commit, or a false "will never commit".

## The docs

`protocol.md` and its vectors were enough: every hash, root and sealed byte matched at the first try. The one
gap was `issuer.key`, which is a wallet's seed and not an owner key, so the first mint was refused. `wallet.md`
and `security.md` now say so, and how key files are written. The commands of `wallet.md` and of `operations.md`
for one machine were tried by sample on the first build above, and behaved as written.

At d88dda7, every `tally` option and metric that the docs name exists, as do the tests that they name. About 45 commands
of `wallet.md` and `operations.md` behaved as written. The docs lacked one known limit, the misdating in finding 3.
Each figure that `performance.md` gives for d88dda7 was compared with its run's output, and matched but for one rounding.
Its figures from older commits were not compared with raw output.

For de9decd, another model compared `performance.md` with the raw output that was still at hand. It found no miscopied figure, and
about ten sentences that claimed too much, which we corrected. The output of seeds 301 to 303, the ledger's first set, the faults with three replicas,
the first surge and double peak, and the runs on several machines had not been kept, so those were compared only with this journal, where it has them.
