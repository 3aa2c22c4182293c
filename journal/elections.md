# Elections: random time-outs against taking turns

## The problem

Receipts may stall for at most 1 s when the leader is killed, and 2 s when it is cut off. Up to 250 ms of that is
the block interval. We began with openraft's own timer (50 ms heartbeats, 150-300 ms time-outs), expecting
410-580 ms. The first failover tests, with ten seeds each and replicas 10 ms apart, failed: 1,068 ms after a kill,
and 2,778 ms when the leader could send but not hear.

## What we tried

Virtual time from the fault to the next commit, 10 ms round trips, syncs of 1-4 ms. These are the tests in
`crates/ledger/consensus/src/sim/service.rs`, widened to 500 seeds (for a kill, 500 each with three and five replicas).

| Version | Kill: p50 / p99 / worst | Kills over 750 ms | Deaf leader: p50 / p99 / worst |
|---|---|---|---|
| openraft's timer (243707c) | 583 / 897 / 1,165 ms | 55 of 1,000 | 671 / 2,348 / 3,334 ms |
| Followers take turns (b70cdd4) | 485 / 496 / 498 ms | 0 | 610 / 2,615 / 3,916 ms |
| ... and a leader with no majority is really quiet (edbecba) | 485 / 496 / 498 ms | 0 | 558 / 1,145 / 1,280 ms |

A planned hand-over took 78 ms (worst 87) in all three.

**Turns.** A pre-vote, a sync and a vote request take about 20 ms, which is a large share of a 150 ms window, so
random draws collide. We turned openraft's timer off. Followers campaign 40 ms apart, in index order after the
silent leader. This also cut a tie that we had not noticed: openraft waits its lease *plus* a time-out, so a 450-600 ms
failover bought only 300 ms of tolerance for a stalled leader. Now the lease is 400 ms and the first turn comes at 410.

We considered giving each replica its own narrow time-out window instead, which needs no code. But the lease is
the window's upper end, so the first in line would have had a lease of 200 ms. We did not build it.

**The deaf leader was a wrong guess.** We blamed split votes for it too, and turns made its tail slightly worse. A
message trace of one slow seed showed the cause. openraft stops a leader without a majority from sending, but a
heartbeat that is already queued goes out when the previous one times out. Each such stray renewed one follower's
lease, so the two followers were never free together. Our network layer now refuses to send in a quiet period.
What remains over 1 s (13 of 500) was, in the one trace we read, a split vote between followers that last heard the
leader at different times.

## On real processes

One small `tally bench` run each (500 payments/s, development build) on a badly overloaded machine, where the
benchmark declared itself invalid because its generator ran late. Longest stall in receipts, with three and five
replicas: leader killed 476 and 572 ms, cut off 650 and 717 ms, wiped 1,254 and 798 ms, paused 1,292 and 1,630 ms. A
follower's old disk showed 3,007 and 486 ms, though in the first the other two replicas kept sealing about four
blocks a second. Both audits were clean. Treat these as a smoke test, not as figures.
