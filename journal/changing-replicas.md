# Changing the replicas behind the rejoin gate

## The problem

The gate is safe because a restarted replica polls everyone who could still count a promise that it has forgotten. With fixed members
that is "all the others". Once they change, a replica that has rolled back has also forgotten who the others are, and those that it remembers may be switched off for good.

## The ways to change a Raft

| Way | Verdict |
|---|---|
| Restart Raft with new fixed members after a marker entry | It would have kept the gate as it was. But a leader elected after the marker commits a blank entry where the next Raft wants to write. On paper only |
| Every member acknowledges each step | It cannot remove a dead replica, which is the main use. On paper only |
| Joint consensus | Every quorum in the gate, the recheck and the inferred commit would have two halves. On paper only |
| One voter at a time (built) | Three to five takes three entries, and five to three takes four. Each costs a tenth of a second |

The ledger's charter says who should be members, and each replica passes that to its log. Whoever leads works towards it, so a change survives any crash
with no state of its own, and the operator's command only orders the charter and waits.

An entry that names members is stored as a blank one, and the members go in a small list beside the vote. The list outlives purging and travels in every poll.
The other place for it was the ledger's checkpoint, but a replica needs it before it may fetch one. A log that has never changed keeps its old format.

## The rule

A restarted replica polls the voters **before and after the newest change known to be committed, and those of any later change** that it hears of. It starts again whenever it
learns of a committed change. Every removal is followed by one more entry, which drops the leaver as a learner.

Our first rule was to poll only the newest voters. Raft lets a replica stand until it knows that its removal is committed, so a leaver can be elected, commit its own removal and go on counting acknowledgements. We then thought of forbidding leavers to stand, but that
loses liveness: if only the leaver has the newest entry when the leader dies, nobody can win.

## The search

`tests/rejoin_model.rs` in `tally-consensus`. Every search is exhaustive within its bounds, and has one restart, to any older disk or the same one.

| Voters at first | May be added or removed | May stand | Restarts | Terms, proposals | States | Weaker rule that fails |
|---|---|---|---|---|---|---|
| 0 1 | 1 2 3 | 1 | 1 | 2, 2 | 1.0M | Poll the first voters |
| 0 1 2 | 2 | All | Any | 2, 2 | 0.7M | |
| 0 1 2 | 3 | All | 1 | 2, 2 | 4.0M | |
| 0 1 2 3 | 3 | 1 3 | 1 | 3, 2 | 64M | Poll only the newest voters |
| 0 1 2 3 | 4 | 1 2 | 1 | 2, 1 | 1.5M | |
| All five | 4 | 1 4 | 1 | 2, 1 | 2.7M | |
| All five | None | 1 2 | 3 | 2, 0 | 22,000 | No recheck in elections |

The shipped rule held in all. Two rollbacks at once among five changing members were too many states, so that is not searched. We tried random
walks for it, 400,000 with up to four terms and three restarts. They found nothing, but they also missed each of three weaker rules that exhaustive searches refute, so we deleted them.

The simulation of the real code ran 1,500 seeds with about 4,400 changes and 11,000 rollbacks, one replica stale at a time, and lost nothing.

## Two faults that reasoning found, after the tests had passed

- Right after three became five, reads needed three of five while the newcomers were still empty. One failure would have stopped payments for as long as catching up takes. A newcomer now counts only once it votes.
- Old wallets need proofs by two of the first three keys, so two replicas of five could show a block. A majority made of the other three would then have called itself fresh without it. A block is now shown only once a majority has signed it, whichever signatures its proof carries.

Neither has a test of its own. Replicas learn who votes at slightly different times, so a partition within one step of a change can let two of them serve a tip that is no longer the newest. What they serve is still a prefix of the chain.

## At the evening peak

On separate machines in three zones 10 ms apart, with 17,400 transactions a second for 130 s: two replicas were added at 30 s, and two of the first three removed at 85 s.
The newcomers were following about 10 s after their start, on a chain that was a minute old. The removal took 3 s.

| Run | Unpaid | p99 | p99 of the 5 s with the addition, and the removal | Audit |
|---|---|---|---|---|
| 1 | 0 | 571 ms | 641 and 794 ms | Failed: the benchmark counted the two removed replicas as disagreeing about every block |
| 2, with that mended. The leader was among the removed | 0 | 570 ms | 737 and 773 ms | Clean |

At other times the p99 was about 540 ms. We did not find out why an addition shows at all.

## What it costs

With one of three dead, a newcomer cannot pass the gate, so the dead one is removed or moved first.

## Added replicas counted as lost disks

The independent check added two replicas to three and, before they started, emptied one of the three. The rule that keeps a majority of empty disks from joining then counted three empty disks of five, though two had never voted.
All three waited for `backup resume`, and the next restart stopped the chain. Each part had been tested alone.

A new replica cannot vouch for itself, since it looks the same once it has voted and lost its disk. So the replicas that kept their disks say who votes, by the newest change in their logs, committed or not. A change is stored by a
majority of the old voters before the new ones can commit anything, so a kept majority always includes one that knows of it. If any of them cannot say, or a loss has been announced, every member counts as before.
This is argued and tested, but it is not in the model's search.
