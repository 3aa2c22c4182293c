# A shop's pair of servers

## The problem

A shop that ran two `serve` for one account got two rivals. They raced for the nonce, and each posted every webhook. They also disagreed about requests, since the ledger knows nothing of one until it is paid: an id could have two amounts, or be expired on one and open on the other.

## Options

| Option | Verdict |
|---|---|
| Share only the ledger | [Taking turns](taking-turns.md) ends the races for claims. But each payment from the idle server still wastes a proof, and requests stay apart |
| Write requests and the webhook's cursor to the ledger | A proof for each link, and no link while the pool is down |
| One file on a shared disk | SQLite's locks are not safe there, and the disk is then the one thing that can fail |
| Raft among three servers | It would never have two leaders. But it takes a third machine, and two leaders cost no money here, since the ledger pays a key once |
| **A leader, and a follower that forwards to it** | Built |

The follower gets its money and history from the ledger, like any device. Only two things travel between the servers: the requests, before their links are given out, and the webhook's cursor, five times a second.
The receiver of requests keeps the cursor, so a server with an empty or old file is sent what it lacks with no special case.

## Details that mattered

- Heartbeats and copies are separate calls. A heartbeat never touches the wallet's file, so a long write cannot start a take-over.
- A leader that was paused would have answered `not_found` for a request that its partner made meanwhile. Its lead lapses 1.5 s after its last answered heartbeat began, and a time-out that ends far too late does not count as the partner's failure.
- The follower does not repeat a POST that may have reached the leader. With `again`, a repeat would be a later try, which could pass over a cancel.

## At 2,000 sales a second

The example shop had passed at 60 sales a second. At 2,000 it showed four faults, none of which a small test could show. These figures are from a machine that was busy with builds.

| Fault | Change | Before | After |
|---|---|---|---|
| Each post of 20 kB, about 55 payments, read the wallet once and wrote to the disk three times | Posts go in rounds, with one read and one saved place | Webhooks' p99 of 19 to 22 s | 1.0 to 2.8 s, with the next row |
| A new request was checked three times, each in its own read | One look-up | Links' p99 of 11 to 18 s | 0.3 to 2.0 s, with the row above |
| A caller whose request was already saved still wrote those that had come since. Callers arrive in turn, so nearly each paid for its own sync | It writes only while its own is unsaved | Links' p50 of 306 ms, and 4,006 ms with the leader paused | 47 and 65 ms; 64 and 136 ms |
| A paused leader woke, sent one claim from its old state, and began to follow. The new leader made way for a device with a view 10 s old | [A leader claims on a lease](taking-turns.md#wrong-guesses) | No claim or webhook for 15 s, in two runs of three | No stop in virtual time, but [it remained on real processes](#the-lease-is-not-enough) |

The first two were only measured together. For the third, I first took the survivor for short of CPU. Its wallet's thread was busy for under half of the time, and the profile's disk calls gave the cause away.

Three runs of 30 s on a quiet machine of 32 threads, at 27e21e2c, which has only the first two changes. The leader is killed at 10 s and returns at 20. All 60,000 sales were booked in each, and 270, 0 and 219 were posted twice.

| p99 in ms | Both servers | One is killed | It is back |
|---|---|---|---|
| Making the link | 278; 263; 288 | 1,465; 1,472; 2,680 | 1,247; 1,440; 2,299 |
| Tap to arrival | 452; 454; 495 | 1,558; 1,531; 2,865 | 825; 1,298; 1,987 |
| Tap to webhook | 2,615; 2,589; 2,896 | 2,265; 2,301; 2,377 | 835; 840; 909 |

The first column's webhooks include the sales just before the kill, which wait for the take-over. The survivor wasted 5 of 285, 6 of 277 and 3 of 273 transactions.

## The lease is not enough

At 08361c49, with the leader paused for 8 s, the longest wait for a webhook was 14.0, 2.4 and 13.8 s in three runs. So the lease did not end the stop, although the first fix, which hurt phones, had shown none in four runs.
The sleeper built no new claim, but sent one that it had built before the pause. The test in virtual time had no such claim under way. With one, it shows the stop of 15 s.

| Option | Verdict |
|---|---|
| Check the lease again before each send | A process can be paused after any check, and its client resends by itself |
| Make no way for a lost claim | The news of a lost race does not say what kind it was, and a phone's reclaim needs its turn |
| **When its partner returns, the leader passes over every race up to its present nonce** | Built, and the lease is deleted. It does not matter whether the claim or the heartbeat comes first. A phone that had just lost needs one more try |

These are alternate runs of the example with `--seconds 18 --rate 1500 --fault pause`, on three threads of a busy machine.

| Longest wait for a webhook, s | | | | | |
|---|---|---|---|---|---|
| With the lease, at 11e7f655 | 9.8 | 9.7 | 2.4 | 2.5 | 9.7 |
| Passing over the races | 2.5 | 2.3 | 2.7 | 2.5 | 2.3 |

At 500 sales a second neither program showed the stop, in three runs each.
