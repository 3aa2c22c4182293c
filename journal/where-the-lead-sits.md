# Where the lead sits

## The problem

In [the country's run](country-with-a-gate.md) a starved replica kept the lead through 150 s of calm, and the lead then moved four times in the spike, once to the far region.
Two rules moved it. One knew distance and nothing of cores. The other knew faults and nothing of load, and chose a successor by its delays of that moment.

## What shows a starved replica

| Measure | Why not |
|---|---|
| The host's stolen time | Only some hosts report it, and it misses other programs and slower processors |
| Late timers | At the evening's load they stayed under the threshold, on a replica that had lost half of its cores |
| **The time from a close to its verdicts, against the median replica's** | Chosen. All judge the same blocks, and it also says how busy the ledger is |

These are means over 6 s from a fleet's samples, of the ledger's part of that time:

| | The median replica, ms | A leader with 3 to 4 of 8 cores withheld |
|---|---|---|
| 30,000 taps a second, reads on mirrors | 5 to 8 | 13 to 16 |
| The same, reads on the replicas | 6 to 15 | 11 to 22 |
| 100,000, reads on mirrors | 12 to 16 | (A follower: 35 to 52) |
| 100,000, reads on the replicas | 21 to 42 | 61 to 118 |

## The rule

One function keeps evidence for each follower that it would lead better, and hands over once that has lasted 10 s. In calm, a nearer majority or spare cores make it better, and a slow leader needs no more evidence.
While the median replica needs over 20 ms, only a fault counts, and one of several hundred ms counts that many times faster. The successor is chosen by its place, with an eighth of its passing delays.

In virtual time, with five replicas at the country's distances (`tests/rules/slowness.rs`):

| Case | The lead |
|---|---|
| The leader judges in 19 ms, and the median in 7 | Moves once within 15 s, past a starved neighbour and the far region |
| In 13 ms | Stays |
| A minute in which all are late in spells, and the leader most. Eight seeds | Stays. With a calm ledger the same delays move it for every seed |
| In a spike the leader's links gain 200, 500 or 1,500 ms | Moves after 5.5, 2.5 and 1.0 s |
| A region is away for 60 s, and returns | Stays |
| [The older faults](slow-replicas.md), in calm | Moves after 0.45 to 0.75 s, as before |

We did not replay the fleet's samples. By their means, the first row's leader is over the threshold in some spans and under it in others, and the second row's mostly under, since the median replica was starved too.

**A starved leader stays through a spike on purpose.** Its log committed in 47 to 75 ms against 40, but it serves no reads and few feeds, so the lead is where a starved replica does least harm.
Hosts withhold cores for tens of seconds and then move on, so no choice made in calm holds for a whole spike.

## What a hand-over costs

In the log's simulation, the next entry commits 202 ms after a hand-over begins, and 268 at worst. That is over 12 seeds with the regions in every order, and includes the entry's own 30 to 70 ms.
**So it costs more than a block's interval, where we wanted far less.**

## A region that returns empty

We ran `small-country.toml` once, at 100 taps a second on four cores of an overloaded machine. The leader's region was killed for 20 s, and both of its replicas' data was deleted.
The lead moved once, at the kill, and not in the 35 s after the return. The two caught up in 3.0 s, every tap was paid, and the audit was clean.
The p99 at the return was 1,082 ms, over the target of 1 s. The run is invalid: the generator was up to 392 ms late just then, beside the starting servers. A ledger of the country's size was not tried.

## Not built

| Idea | Gain, by arithmetic | Why not |
|---|---|---|
| A cheaper hand-over | It takes three round trips to a majority, for the votes, their recheck and the first entry: 90 to 105 ms at these distances. Begun just after a commit, it would delay a block by about 40 ms less | It is now rare, and delays one block |
| Attestations that need no second trip | While a region is gone, the leader's region has its proof 70 ms after the close and the other 105. That one could have it at 70 | They already go straight to every replica. To go sooner, one must be signed before its close is known to be committed. A replica would have to undo blocks, and could sign two headers of one height |
| One tracker for `replicas.rs`, `fitness.rs` and `slowness.rs` | Few lines | They already share its margins, evidence and rests. The rest of each is its own measuring |
