# When a gateway sends its wallets away

## The problem

A gateway cut from the leader still got blocks, so it kept its wallets and swallowed a third of all payments. One on a narrow link
kept them too. But when the ledger was down, all gateways refused everything, and 10,000 taps became 750,000 refusals a second.
A gateway has to tell its own trouble from everyone's.

## What it compares

| Question | Evidence |
|---|---|
| Is a replica slow or cut off? | Its answers to a probe every 110 ms, against the other replicas' |
| Am I slow? | My delay against the best other gateway's, which the leader passes on with its grants |
| Is it only I who cannot store? | Blocks bring transactions that I did not send |
| Am I cut off, or is the ledger down? | The pool knows later blocks; or I reach no dispatcher either |

Gateways do not dial each other, since that would be one more link to configure and to fail. A gateway that refuses reports no delay,
so the last one standing is never compared with anybody, and stays.

The small side of a partition looks exactly like an outage if it has a dispatcher. Refusing there would cost three refusals a tap in
a real outage. So a gateway that reaches only a minority holds calls in silence, and phones try a second gateway by themselves.
A side with a dispatcher and no replica at all says "accepted" for 20 s before it does the same, and its wallets wait that long.

We used to follow every replica, so that failover cost nothing. With account changes and notes a feed is several times larger, so we
follow one, and resume at another when probes show it to be late.

## What we got wrong

- **A round trip does not show a frozen process.** One that runs for 10 ms in 100 sends its probe and has the answer within those 10.
  Counting from when the probe was due gave a mean of about 41 ms, under the threshold of 50, and the test still failed. A payment passes the
  gateway four times, so lateness now counts four times.
- **Going back to the leader resent the backlog.** After a stall the gateway sent its batches through a follower, saw progress, moved
  back at once and sent them again. A move that is not urgent now waits for a moment with nothing unstored.

## Results

The three gateway faults of `gray-faults.toml` at the full rate on a quiet 32-core machine, one run each. The p99 is in ms, for the first 10 s
and for the rest of the fault. The run of the old servers was not valid, as its generator was late.

| Fault | Old servers (f53902b) | This gateway (bd8fb25), calm 536 |
|---|---|---|
| Cut from the leader | 30,223; 16,402 | 512; 511 |
| Frozen for 90 ms in 100 | 1,210; 1,185 | 2,402; 608 |
| A link of 2 MB/s, 100 ms each way | Unpaid; 17,963 | 1,514; 594 |

At a twentieth of the rate, the faulty gateway began to refuse about 1.5 s after each of the last two faults began, never changed its mind
during them, and was back about 3 s after their end. The other gateway never refused.

## Lost packets, zones and a dead leader

The two comparisons now come from `tally-health`, and gateways do dial each other, for [standby](standby.md).

- **A lossy link looked well.** The delay was the best replica's smoothed round trip, and with a fifth of the packets lost one of three is
  nearly always lucky. A probe that takes 100 ms longer than the last is now a spike. Spikes count only while every reachable replica has had
  one within 2 s, so one lossy replica or one pause counts for nothing. We did not use TCP's own count of retransmissions, which misses
  loss on the way in, nor phones' links, which strangers can make look bad.
- **All gateways followed one replica**, the first to answer at the start. A feed now comes from the gateway's zone, or else from a
  follower chosen by the gateway's index.
- **Offers could go back to a dead leader**, which counted as reachable for 400 ms, and stall there for half a second. They now skip any replica
  whose probe is overdue, move at once on word of a new leader, and find their connections already open.
- **A far leader was always stalled.** Half a second of silence was a stall even with a round trip of 600 ms, so the stream flapped. The
  simulation showed it once its gateways had different feeds: 111 of 197 proofs committed. The round trip is now added.

## Blocks that come, but late

In [a run on 97 machines](three-regions.md), a gateway on a starved host took up to 12 s for a receipt, and kept its wallets. Neither rule could see that. "Cut off" needs an overdue block, and blocks kept coming.
"Slow" goes by probes and timers, and the feed is megabytes a second on other threads, so it can fall behind while those are quick.

Each block is now compared with the replicas' heights as it comes. What it lacks beyond 24 blocks adds to the gateway's delay. Such a gateway is also no longer excused for being full.
In virtual time, a gateway whose feed runs at half speed sends its wallets away before it is 4 s behind, and takes them back when it is level. We have not repeated the run.

| Other option | Why not |
|---|---|
| Call it cut off as soon as a peer is 24 blocks ahead | That lets every job and listener go at once, whether or not the others have room. After an outage it could swamp the one gateway that is ahead |
| Count the whole lag | The block after an outage takes up to 3 s, and not the same time everywhere |
| Measure the lag at every tick | We built that first. A feed that stopped for 1.4 s and then jumped 200 blocks made the gateway rest for 2 s when it was already level, which a test of listeners showed |

A gateway that is behind still keeps its wallets while most others are full.
