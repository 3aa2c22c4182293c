# Leaving a slow leader

## The problem

Raft replaces a leader that is silent. One with a slow disk, a starved process or a thin link still sends heartbeats,
and kept its place while payments stopped. Moving on any delay is no cure: when all replicas are slow, or when leading
is itself what makes one slow, each move only adds a pause.

## What to measure

| Option | Why not |
|---|---|
| The time from a close to its proof, against a limit | It cannot tell a slow leader from a slow network, and names no successor |
| The same time on each replica, compared | A slow leader delays its followers' blocks as much as its own |
| Followers depose the leader | Each needs the others' view, and they would race. The leader hears all of them already |
| **Each replica measures four delays of its own, and all are compared** | Chosen |

The delays ride on the probe that already confirmed freshness, and the separate loop that read the peers' clocks went
into it too. Comparing like with like gives the cause for `tally status` for nothing.

A leader's pauses and links are in every payment's way, so little of them is tolerated. A majority commits without the
leader's disk, so that may be 300 ms late. Evidence rises and falls with time
instead of needing an unbroken run, since one noisy figure from a peer would restart a run. A single long pause counts
as 100 ms. Timers are watched every 25 ms: a period of 100 ms would fall into step with a process that is frozen
for 90 ms of every 100, and see nothing.

In virtual time, with zones 10 ms apart, the same for three replicas and five (`tests/rules/slowness.rs`):

| Fault | Hands over after |
|---|---|
| The leader's disk takes 1 MB/s of 7 | 750 ms |
| It is frozen for 90 ms of every 100 | 490 ms |
| Its round trips take 200 ms more | 450 ms |
| Any of these on a follower, or on all | Never |
| 20 minutes of pauses to 300 ms, syncs to 600 ms and lost packets, every few seconds on each | Never |

On real processes, on a machine that was badly overloaded by other work, one run each:

| Fault | Load | Result |
|---|---|---|
| The leader's syncs held to 1 MiB/s, by a preloaded library | 17,000 transactions/s, replicas alone | A new leader after 0.79 s, and after 0.72 s in a second run |
| The same on all three | The same | No change of leader in 19 s |
| `slow` on the leader | `tally bench` at 4,000 payments/s | Handed over. Receipts stalled for 638 ms at most |
| `slow_link` on the leader | The same | Handed over in 0.36 s from the decision. The same longest stall |
| `cut_from_leader` on a follower | The same | No change of leader. A longest stall of 332 ms |

The benchmark called its own run invalid, since its generator ran late, and its audit found two answers late in the
last seconds, when the generator was a second behind.

Dead machines are still left in time. In `faults.toml` at 0.03 of its rate and a fifth of its length, the longest stall was 525 ms with three
replicas and 477 ms with five, with every tap paid and clean audits.

## Two things that the hand-over needed

openraft's successor stands only once it holds the leader's whole log. On a thin link that is just what it cannot get.
It now waits the library's 200 ms, and then stands with what it has. Voters still refuse it if it lacks anything committed.

We took it that a leader whose successor never stands would campaign again. A test that killed the successor first, with
the third replica behind, showed a cluster with no leader for good: openraft ignores our trigger on a replica that
it still counts as leader, and its own timer is off ([elections.md](elections.md)). That timer is now on for just this case.
The old hand-over never met it, because its process was about to exit.

## One test of staleness

A replica refused reads for five reasons besides divergence: no word from a leader with a majority, ten blocks behind a
peer, not caught up since its start, no new block, and no confirmation from a majority ([freshness.md](freshness.md)). The last
implies the others or makes them needless: with no new block anywhere, the old tip is the right answer. It alone is
left, at 1.5 s in place of 3. The time-outs on attestation streams went too, since links now notice silence themselves.

## Catching up

A wiped replica behind 250 kB/s stayed at height 0. The cause was the links' keep-alive, whose ping waited behind the
data: with it loosened, the test passed in 22 s. Beside that, an append's deadline now grows with its size, and entries wait until their
stream is open, so that a failed attempt leaves nothing in the next one's way. A checkpoint's file that breaks off
is still fetched again from its start.

The alarm for a replica that gets nowhere first took any step as progress, even while the chain ran away. It now asks whether
the gap is smaller than it was. We changed that when its test failed, and it was a wrong guess at the cause: a new wait at the
start, for the peers' word on lost disks, had a status of its own with no alarm. Both are mended.
