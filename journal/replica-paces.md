# A replica decides what it sends

## The problem

A replica bounded the CPU of its reads, and none of its bytes. Reads, checkpoints, old blocks, old log entries and mirrors' blocks left as fast as TCP took them, on the link that votes use.
A full link looks like a slow leader, so the lead moved, and the next leader met the same load. `lab/replica-drills` shows it on real processes, with a router's buffer of a second before each replica's link.

Each row is one run of 300 taps a second on three cores of a crowded machine. Most runs had a late generator, so the waits are upper bounds. Every payment was paid, and every audit was clean.

| Drill | Program | p99, ms | The lead moved | The follower served after |
|---|---|---|---|---|
| `rebuild`: 2 million accounts at 100 Mbit/s | 0.6.0 | 5,141 | Once | 19.9 s |
| | Paced | 606 | Never | 20.9 s |
| | Paced, and knowing noise | 859 | Never | 24.0 s |
| `return`: 30 s of log at 20 Mbit/s | The log not paced | 3,261 | 3 times | 6.9 s |
| | Paced once a stream had seen a commit | 1,055 and 3,571 | 1 and 4 times | 7.6 and 5.8 s |
| | Paced from the first request | 615 | Never | 5.0 s |

## The design

One rate, and a token bucket for each purpose. Nothing is queued by priority: the rate rises until the link is full, so what one purpose leaves goes to the others.
A read waits *before* it is answered, so it takes no memory meanwhile and its answer is fresh. Long streams are cut into pieces of 2 ms at the HTTP body, which needed no change to the code that makes them.

| Option | Why not |
|---|---|
| A credit for reads in each slice, as first planned | A gateway watches one replica and reads from several. Gateways of 0.6.0, mirrors and peers would each need something else |
| Strict priority | A rebuild of ten minutes would refuse every read for as long |
| A fixed limit in the settings | Nobody knows the number, and it changes with the payments' own load |
| BBR, or a fair queue in the kernel | With BBR and the queue on the sender's own host, 0.6.0 passed the drill (p99 511 ms). But a replica chooses neither its kernel nor its routers |

## Finding the rate

These are from `tests/rules/pacing.rs`, a model of one link with an endless buffer and a probe every 100 ms. Each figure is the range over links of 2 to 1,250 MB/s.

| Rule | Share of the link used | Queue at p90, ms | Longest, ms |
|---|---|---|---|
| Rise by half in a step. Cut every third step while late | 48 to 65% | 127 to 176 | 282 to 750 |
| Rise by a quarter | 49 to 61% | 146 to 199 | 238 to 337 |
| And cut again only if the queue is not draining | 71 to 78% | 129 to 137 | 200 to 349 |
| And come back half as fast after a cut, and cut at 30 ms in place of 40 | **83 to 93%** | **65 to 71** | **163 to 337** |
| Half as fast again | 81 to 91% | 52 to 60 | The same. Recovery from the floor takes 1.4 times as long |

The first rule went on cutting while an old queue drained, and so wasted half of the link.

## Late probes that are no queue

The rule above was committed, and was wrong. On shared machines probes are late by tens of milliseconds for reasons that no cut mends. We added such noise to the model, with reads of 15 MB/s that jump to 75, on a link of 500.
The table has the longest wait of a read in each run, where 0.5 s is a refusal.

| Rule | Jitter of 10 to 50 ms | Spikes of up to 400 ms | Spells of up to 60 ms | A route that grows by 40 ms | A real link's use |
|---|---|---|---|---|---|
| Fixed thresholds | **34 to 54 s** | 1 to 12 s | **48 to 54 s** | **39 s** | 78 to 94% |
| Add twice the lower third of all lateness, and undo a cut that drained no queue | 0.15 s | 0.25 s | 0.3 to 2.7 s | 0.3 s | 64 to 74%: it learnt its own queues |
| Add the p90, learnt while nothing is held or after a second cut | 0.13 s | 0.25 s | 0.13 s | Up to 18 s, stuck between the two thresholds | 58 to 88% |
| Learn while nothing is held, or after 2 s with no rise (now 1.7) | 0.13 s | 0.25 s | Once in ten, 35 s | 0.53 s | 78 to 94% |
| **And count a queue that comes at a lower rate than the last as noise** | 0.13 s | Once in thirty, 0.6 s | Once in thirty, 4.7 s | 0.11 s | 78 to 94% |

With no noise the jump costs 0.13 s. The two misses are noise that began together with the load, or with its jump. Under noise a real queue is still found, and the link is 50 to 77% used.

## Catching up from the log

We had first paced checkpoints alone. A follower that was away for 30 s needs none, and its entries filled the link just the same. These go in Raft's own stream, where holding back could stop commits. So:

- Only committed entries are held, and only those beyond the log's own growth. A follower so never loses ground to the rate.
- Nothing is held while the log has not committed for 0.5 s, nor the first megabyte from a leader that has committed nothing yet.
- Requests to such a follower have 128 KiB in place of 1 MiB, since each leaves whole.

The first version counted a new stream as stalled until it had seen a commit. By then the socket's buffers had taken the whole backlog. We wrongly blamed the last, large request, and mended that first.

## The lead

A leader whose links or blocks are late does not hand over while it still has something to shed, for at most 2 s. A leader that really limps, and serves many reads, so leads for up to 1.6 s longer than before.

A new leader gave each stream 2 MiB a block, which with 54 gateways admitted 432 MiB before its first block proof. It now divides 16 MiB a block among the register's gateways, and admits 64 MiB whatever their number.

## The flight from the mirrors

The simulation pauses both mirrors of 54 gateways for 3 s, with replicas' links of 1.2 MB/s. Release 0.6.0 paid 70 to 75% and never recovered. With watches and the pacer all are paid, the p99 is 0.74 s and the lead stays. We did not run either change alone.
The margin is thin: another seed gave 0.96 s, and later builds 1.2 and 0.63. When the mirrors resume, their missed blocks leave at four times the resting rate, which is several times what such a link carries.

## What is left

- A link under 8 MB/s is overshot for a second by a mirror that catches up. Mirrors' weight should apply only once the rate has been cut.
- If the payments alone fill a leader's link, it still hands over, and the doubling rests bound how often.
- The signal is the way to a majority. A link that only a minority or only gateways are behind is not seen, and no commit waits for it.
- A payer's read of its account or its pages has no priority over other reads, since a request does not say who waits for it. Outcomes do.
