# The chain clock, and blocks that stretch

## The chain clock

Deadlines are read on it, so it must never fall, must not stand still when dates are set back, and must run through
an outage. One leader simply adds its monotonic time. The question is what the next leader adds.

| Option | What is wrong with it |
|---|---|
| The difference of the dates | A bad time server and one election would end every deadline, and make every note reclaimable |
| Monotonic time since the last close was seen | A dead leader's last close often commits only with the election, so each failover loses half a second. A follower that lagged loses more, and a replay after a restart loses the whole outage |
| **The highest reading that any recent block implies; the majority's date only after a restart** | Chosen |

A block seen at monotonic time *t* shows that the clock read at least its `clock_ms` then. Each replica keeps the
highest such bound, so one late block costs nothing. The bound is lowered by 1 ms a block, or the machine with the
fastest crystal would run ahead for good and add its lead when elected. The test closes 10,000 blocks under three
monotonic clocks, with random dates, stalls of 3 s and last closes that commit 900 ms late. The clock stays within
8 ms for each election.

A process that has seen no block closed since its start cannot know how long the outage was. It then takes the date
that a majority of the clocks has reached, and closes nothing until it has heard one. Its own clock would do for
a block's date, which tolerates a minute, but here that minute would stay in the chain clock.

## Stretching

A header's promise binds 60 blocks, so a needless one is costly: a single promise of 1 s adds about half a second to
every payment for a minute. Hence these rules.

- **The least wait among the gateways counts.** The pool's queue is shared, so a longer wait at one gateway means a bad
  link, and its wallets should move rather than everybody slow down.
- **A long wait is believed after 2 s.** At first it was believed at once. In a run on a starved machine the blocks
  went from 125 ms to 1 s within a second of the gateways leaving a dispatcher, and stayed there.
- **Silence counts as a wait of three times its length.** Taken at its word, every start of a network and every restart
  of a dispatcher would cost that minute. Now 2.5 s of silence cost nothing, and 20 s stretch fully.
- **A promise that a replica cannot recall counts as the longest.** A checkpoint holds only its own header, so a new
  leader reads the other 59 from its archive. Only one that has just installed a peer's checkpoint may lack them.

`tally bench workloads/slow-phones.toml`, one valid run each with a clean audit, side by side:

| Interval | Taps unpaid, of 2,026 | Median wait |
|---|---|---|
| Fixed at 125 ms (`--setting replica.fixed_interval=true`) | 40.6% | 38.3 s |
| **Stretching** | None | 8.5 s |

We did not measure what stretching adds to the wait in a surge.

## No thread of its own

Release 0.1.0 slept the last 5 ms before a close on a thread, to save the async timer's lateness, and proposed no
close while one was uncommitted. Both went. A block is now about 1 ms longer than its interval, which adds half of that to a
payment, and [credits.md](credits.md) bounds the closes under way.

## Both releases together

A replica of release 0.1.0 cannot read the new close, so the leader writes it only for blocks from an upgrade's height
on. We ran old gateways and the old load generator while replicas were swapped between the releases one at a time, in both
directions and with wiped disks, so that each release led the other. At 3,000
transactions a second the longest wait was 382 ms, nothing was refused, and the old auditor found no violation. That was one run by hand.
