# The line

## The problem

The queue had ten ordering rules. Six of them tried to foresee who might pass a promised job, and each had been added for one broken promise. None helped when the pool shrank:
with a fifth of the provers killed in a surge, 1,530 accepted payments expired (promise-1). A promise could use four fifths of a job's time at the full pool's rate, so losing a fifth left nothing.

## Options

| Option | Verdict |
|---|---|
| The ten rules, with a more cautious quote | It would mend promise-1 and keep the forecasts |
| One first-come line that always goes first, for payments alone | [Raced earlier](cells.md#the-line-against-those-rules), and it broke as many promises. Claims and long chains lose `accepted`. After an outage, new payments would pass the older, unchecked backlog |
| A calendar, in which each job books the last free second before its deadline | Not built. A job that is proved early frees a second that is too soon for a newcomer, so a steady overload could promise only the calendar's rate. A newcomer that takes such a second passes the whole queue |
| **A line by deadline, which takes a turn only when it needs it** | Built. One test serves for joining and for taking a turn: could three quarters of the pool start every job before it is due? It is the same for payments, claims and chains |

The line counts its jobs by the second in which they are due, so the test walks as many counts as the line has seconds of work.
A job joins at its check and not at the gateway's promise, or a burst would all be quoted on the same empty line.

An account's places became its own, and whichever comes up goes to its lowest nonce. That deleted the sorting of chains, the exchange of rivals' places and the winding back of an account's clock.
A payment takes up to four ancestors into the line, which deleted the gateway's guess at what a lifted claim would be quoted.

## The race

`tally pool-sim workloads/surge.toml --scale 0.1`, one seed, with provers killed for good at second 130. The ten rules' promises are from [cells.md](cells.md#promises-under-the-present-queue), and their unpaid taps from 675d7b9a.

| Give-up time; provers killed | Ten rules: accepted, broken | The line: accepted, broken | Unpaid taps: ten rules, the line |
|---|---|---|---|
| 120 s; none | 149,817, 0 | 140,185, 0 | 0, 0 |
| 30 s; none | 51,853, 0 | 49,193, 0 | 26,461, 26,373 |
| 120 s; a third | 127,395, 0 | 121,569, 0 | 0, 0 |
| 60 s; a fifth | 93,796, **1,530** | 88,897, **0** | 9,088, 8,961 |
| 60 s; a third | Not run | 89,957, 0 | 14,075, 13,753 |
| 30 s; a third | Not run | 50,011, 0 | 38,548, 38,696 |
| 60 s; two fifths | Not run | 90,283, 85 | 15,757, 15,582 |
| 60 s; half | 96,419, **6,210** | 91,238, **1,095** | 19,094, 19,015 |

The price is about 5% fewer payments that hear `accepted`. Their phones stay, and are paid as soon. At full size both have a p99 of 59.8 s on 647 provers in `surge.toml`, and 0.50 s in `payrolls.toml`.
No design keeps every promise whatever share of the pool is lost, so that now stands among the limits.

## What it costs elsewhere

- In a burst, a quarter fewer jobs are promised. Four tests' floors on that count fell by that quarter.
- A job that did not fit at its check is not promised later, when the pool has grown or its patience has.
- A job with a short patience on over four more patient ancestors is not promised, however short the queue is.
- Promises that move from a lost dispatcher join whether they fit or not. The old rules then gave claims and chains only a bounded share. Now they get what they need, and new payments are not promised meanwhile.
  Four tests promised every job whatever its quote, which no gateway does, and checked those shares. Their replacements promise by the quote and demand that every promise is kept.

## A burst counted against its own first jobs

A model that had not written the line found that one test had come to send its 150 jobs one by one. Sent together again, only one claim was promised. Places are counted by the quarter second, so at its check each job saw the whole burst ahead of it.
A job now remembers how many it found in the queue. That made its test pass with the floors that it had under the ten rules.

## The size of the code

The aim was less code for the queue and "accepted" together than on 675d7b9a. **That is missed by about 280 lines.** These are lines with comments and without tests.

| Part | Files | 675d7b9a | 33902e10 |
|---|---|---|---|
| The queue | The dispatcher's `admission`, `census`, `queue`, `shares` and `promises` or `line`; the router's `claims` and `homecoming` | 1,035 | 801 |
| Copies and holds | The gateway's `promises`, `standby`, `rivals`, `recalls` and `peers/` | 1,381 | 1,548 |
| Voids that wait behind payments | Both `voids` | 0 | 109 |
| "Accepted" on disk | Both `journal` | 0 | 238 |
| | | **2,416** | **2,696** |

What existed then is 67 lines shorter, although it gained [the lease](gateway-lease.md). The two new parts outweigh that. These cuts were weighed by reading and not built. Together they would not close the gap.

| Cut | Lines, about | What it costs |
|---|---|---|
| One kind of hold, and no promise for a claim | 55 | It reopens [check-1](bugs/check-1-accepted-loses-to-an-unchecked-rival.md) and [twins-1](bugs/twins-1-accepted-beside-a-later-unchecked-rival.md) |
| A standby never puts a job back | 55 | After a gateway's pause of 2 s, two gateways carry its whole backlog to the end |
| One numbered stream for copies and holds | 50 | Gateways of 0.4.0 could not stand by for new ones in an upgrade |
| Shared references for the journal's counts, and one census for the line and the queue | 55 | Nothing but a scan of the segments |
