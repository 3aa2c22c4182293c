# The independent check of version 2

[The first round](independent-check.md) checked release 0.1.0. For version 2, a model again read only the design, the docs,
the `.proto` files and `--help`. [PROMISES.md](../tests/independent/PROMISES.md) lists what is checked and what is not.
There were then 42 checks, and 61 doctored records that they must flag.

## Choices

- **The client takes every way in.** Each call goes at random by unary gRPC, a gRPC session, a TLS session or a datagram, so
  every check covers all four. Each datagram has its own socket, whose bytes are counted both ways.
- **"Payments go on" needs to know the faults.** Whoever injects them writes them down, and the checker works out when enough
  nodes were well. One wallet at each gateway pays through the pool without pause, so a gap is never the client's idleness.
  A restarted replica counts as well from its first answer, since the rejoin gate may rightly wait. That excuses a slow start,
  so the slowest is reported too.
- **The chain clock is held against the client's.** Each block bounds the offset between the two, and one offset must fit
  the whole run, to 2 s. That limit was set before the first run.
- **The client pays in version 1 too.** A run that is upgraded therefore has old notes, tags and reclaim heights to claim afterwards.
- **Reads may be 3 s old**, down from 10, since the docs now give figures.

## Runs on separate machines

Three networks ran side by side, under one plan of faults. Each node had its own virtual machine of 2 or 3 cores, in three zones
10 ms apart, with 1,500-byte packets throughout. Each network had 3 gateways, 3 dispatchers, and 900 provers of 4 timer slots
on 3 machines. The load was `real-phones.toml` at `--scale 0.3` with 600,000 wallets, about 5,300 transactions/s. The checker
ran for 480 s, and the faults from 72 s on.

The third network began on dcd3bff, under that release's `tally bench` at a fifth of the evening peak. It was upgraded from 20 to 62 s,
by the steps in `operations.md`. The new `tally bench` then took over, with other wallets.

| Program | Near 55fcb30 | Near 55fcb30 | Near 55fcb30 | **906d1a6** | **906d1a6** | **906d1a6** |
|---|---|---|---|---|---|---|
| Replicas | 3 | 5 | 3, upgraded | 3 | 5 | 3, upgraded |
| Seed of the faults | 1701 | 1701 | 1701 | 1702 | 1702 | 1702 |
| Transactions replayed | 2,329,395 | 2,330,085 | 2,198,183 | 2,322,375 | 2,329,905 | 2,206,884 |
| Blocks; those of version 1 | 4,212 | 4,164 | 3,455; 526 | 3,733 | 3,983 | 3,502; 411 |
| The client's calls | 179,482 | 183,918 | 193,800 | 179,900 | 190,054 | 210,304 |
| **Violations** | 1: finding 2 | 0 | 2,136: finding 3 | **0** | **0** | **0** |
| Longest gap in receipts while enough nodes were well | 2.1 s | 1.6 s | 3.3 s | 2.1 s | 2.3 s | 1.6 s |
| Longest stall of the chain | 12 s | 12 s | 12 s | 13 s | 12 s | 11 s |
| Slowest replica, from the end of its fault to its first answer | 3.8 s | 9.6 s | 3.5 s | 5.5 s | 5.7 s | 4.0 s |
| Oldest read | 2.3 s | 2.2 s | 2.3 s | 1.8 s | 1.8 s | 1.3 s |
| The chain clock strayed by at least | 0.06 s | 0.10 s | 0.13 s | 0.15 s | 0.16 s | 0.12 s |
| `tally bench`'s `unresolved_payments` (finding 5). Its other counts were 0 | 266 | 307 | 383 | 526 | 370 | 303 |
| Its taps that gave up unpaid, of 1.2 to 1.3 million | 9 | 2 | 5 | 13 | 16 | 23 |

The first program was built a few minutes before 55fcb30, and its exact commit was not kept. On 906d1a6 no process ended by itself,
but for replicas on a full disk. **Findings 2 and 3 were settled in the docs and not in the program**, and the checker was changed to
match before the last three runs. By the earlier rules, the last upgrade would very likely have been flagged for finding 3 again.

Each plan had these faults, of 7 to 16 s. A fault on a gateway, dispatcher or prover often overlapped one on the replicas.

| On | Faults |
|---|---|
| One replica | Power loss with unsynced writes dropped, a pause, a slow disk, a full disk, a slow link, a lossy link, an old disk, an empty disk. With five, another power loss and another pause |
| The leader | Killed, and paused |
| All replicas | Power loss. They were frozen together, and then lost power one by one |
| Most replicas | Clocks an hour back (1701) or ahead (1702) |
| One gateway, one dispatcher and one machine of provers | Power loss, a pause, a slow link, a lossy link, a clock jump of an hour |
| All of a role | Every gateway killed, and every prover paused |
| Partitions | A zone; a replica both ways, and one way; a link between two replicas; a replica from the gateways; a gateway one way; a gateway from one replica; a dispatcher from all, and from the gateways |

Slow links added 100 or 300 ms and were capped at 10 or 50 Mbit/s. Lossy ones lost 5 to 24%.

## Findings

| | What happened | Outcome |
|---|---|---|
| 1 | For about a second after the upgrade, a gateway that still ran 0.1.0 refused version 2 as `MALFORMED`, where the docs promised `UNAVAILABLE`. Seen on one machine | It is the released program. `protocol.md` now says so |
| 2 | One `STALE_REFERENCE` came without the promised header. The reference really was stale | By design: no header is sent from below the caller's `min_height`. `gateway.md` now says so |
| 3 | Once an old gateway followed a new replica, it answered long polls at once and empty: about 14,000 times in 15 s, for 30 listeners | Not fixed. `operations.md` warns of it |
| 4 | After a gateway lost power, its listening phones heard of no note for minutes. On 906d1a6 the p99 from tap to notice was 113 to 171 s, and the longest 239 s. Every note was claimed in the end. In the first runs, which ended sooner after that fault, 198 to 330 were not | Not fixed. It is the 4-minute ping of `links.md`. `SUBSCRIPTION` does not see it, as it checks only calm spells |
| 5 | `tally bench` failed its audit in every run, on payments that committed and got their receipts over 5 s later. It prints the first ten. In five runs those that we looked at were from when every gateway was down, which `--cluster` cannot know. In the sixth, receipts took 7 s through a gateway capped at 10 Mbit/s, and the wallets stayed on it | Not fixed. The ones that it did not print were not traced |
| 6 | `GetOutcome` says `pending` of a job that is still being proved, as it did to over 90% of polls sent 50 ms after the job | Harmless. `gateway.md` now says so. On 906d1a6, all 569 jobs that were left alone in calm spells committed |

No run showed a lost or reverted commit, a double spend, a wrong root, a late or forged commit, a false "never", or a datagram that
drew over three times its bytes. `protocol.md`, `links.md` and the vectors were enough: every hash, root and sealed byte matched at the first try.

## The checker's own mistakes

- The first plan ran up to 7 s late, and its faults were written down at their planned times. That gave false flags of `PAYMENTS_GO_ON`
  and `BLOCK_TIME`. The table has the same records, judged with the times at which the faults really came.
- It flagged an "expired" for a version 1 intent at the last version 1 block. That answer is true, as the next block cannot hold it.
- `JOB_GOES_ON` first looked only at jobs that had heard `accepted`, which left it one job in three runs. It now takes unanswered ones too.

## What the runs do not show

- **Speed, or the full peak.** The load was 30% of it, the proofs were timers, and `tally bench` calls every run invalid as a measure of speed.
- **That every wallet is served within 5 s.** The check asks only that receipts come through some gateway.
- **Long faults, and some mixtures:** a restart while clocks are wrong, two stale disks of five, or faults during the upgrade.
- **Slow or full disks on roles other than replicas**, which keep no data. Damaged blocks were tried only in the short run on one machine.
- **Bad links on the phones' side.** The clients' own machines had no faults, and met loss only at a lossy gateway.
- **History in an object store, or a restore that loses blocks.** No replica had a store. Changes of replicas and keys, and frozen accounts, are not built.

## A review of the checker's own changes

A second reader went through the changes that were made to the checker after the first round, and found three that are looser than they
should be. They were mended only after the final runs, whose zero must be read with them.

| Change | What it lets pass | The mend |
|---|---|---|
| A stale reference may be refused with no header | A gateway that never sends one | Flag it if that gateway had already answered at or above the call's `min_height` |
| Gateways of release 0.1.0 were marked as such from the upgrade's first step | A real fault: a new replica does not hold their long polls. The mark also turns off three checks, so "old wallets keep paying" was not checked in that run | Hold those polls, or excuse only their early empty answers |
| `JOB_GOES_ON` starts from calls that got no answer | A job whose `Prove` was itself answered `accepted` | Include those |

## The mends, and what they showed

Again only the design, the docs and the `.proto` files were read. The program was 447d41e, in the short run on one busy machine.

| The checker let pass | Now |
|---|---|
| A stale refusal with no header | Flagged if that gateway had already served its own newest header at or above `min_height`. Other reads do not count, as a replica that is ahead may have answered them. `POOL_FULL` has the same rule. No real refusal was flagged, so finding 2's wording in the docs excuses no fault that we saw |
| Anything from a gateway of 0.1.0 | Rolling upgrades now start from 447d41e, so that excuse is gone, and the client's version 1 payments with it. Finding 3 stays a fault of 447d41e, on an upgrade that it alone serves. An `old release` node now counts as well, and is excused only the three faults below |
| A job whose own `Prove` heard `accepted` | Checked. The old client hung up after 50 ms, so it hardly ever heard one: each gateway now has a wallet that waits for it and then leaves |
| One gateway holding its wallets | Each wallet is judged by itself |
| A reply under another call's id | Checked in sessions, in packets and inside the seal. The client used to send id 0, which hid the first fault below |
| Siblings | Any fault anywhere turned off `JOB_GOES_ON` and `SUBSCRIPTION`. Reads could be 3 s old where the docs say 1.5 and 2.5. A long poll could end 10% early. A `Submit` could hear `accepted`, a committed transaction `STALE_REFERENCE`, and a unary refusal could lack its trailer. A doctored record passed if the real one already broke the same check |

**Each wallet's progress takes two wallets at each gateway.** One that never moves cannot be judged while its gateway is ill, as a phone
may then go elsewhere. One that moves hides a gateway that is slow for no reason. So the first is judged while its gateway is well, and the
second always. The second stays wherever it hears `accepted`, because a real phone may go offline on that word.

Three promises fail on 447d41e:

| Check | What happened |
|---|---|
| `REPLY_ID` | Every reply by datagram has id 0, about 2,000 a run. `public.proto` says that the call's id is repeated |
| `REPLAY_UNANSWERED` | A recorded datagram is answered again, 33 and 35 times in two runs |
| `ACCEPTED_OUTLIVES` | The ledger stands still, a job is accepted, and its gateway is killed: the job is lost. This is the design's new promise |

The last was at first seen in only one run of three. A wallet that pays without pause nearly always has its job in the log already when the
replicas stop, so that wallet now waits 0.8 s between jobs. With paused replicas that gave one run of two, perhaps as their sockets still take the batch.
With killed ones it gave two of three, so the short run can still miss it by chance.

The new doctored records were also judged by the checks of 447d41e. Those passed the ones for the five main rows above with no violation at all.
Our first doctors erased receipts, which the old checks flagged for the wrong reason, so they now delay them.
No run on separate machines has been judged by the new rules yet.

**One failure is not explained.** In one short run, a leader that had installed a peer's checkpoint 4 s before was paused for 7 s. It never
answered or logged again, in two minutes. The harness did not keep whether it had hung or died, and now reports exit codes.
