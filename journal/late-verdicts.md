# Outcomes that came late

## The problem

`tally bench` gives a wallet 60 blocks and 5 s after its last attempt to learn the outcome. In a fault run of
the evening peak (84cafe2), 58 of 6.1 million payments took longer, and no answer was wrong
([independent-check.md](independent-check.md)). The audit kept only the count, and the run's record was gone.

We first read "failures end at 265 to 270 s" as the time of those 58, and looked for a wait of 10 s in the
wallet. It was the time of the last of all failures. So we made the audit print its cases, and wrote small
workloads until each showed some. It now prints the first ten.

## What we found

All runs are on one busy machine, with timer proofs and `give_up_s = 20`.

| Cause | How it showed | Before | Change | After |
|---|---|---|---|---|
| The ledger went down within the 5 s, so there was nobody to ask | 400 payments/s on a pool for 160, and two of three replicas killed for 12 s | 1,127, all of which had their answer between 62.9 and 63.7 s, as the ledger came back | The audit (1d422ed) | 0 and 0, in runs that were not valid as measures of speed |
| A repeated request committed while its wallet slept with a ticket, until it gave up | 300/s, 30% duplicates, 95% of the provers away for 44 s | 89 | A wallet that will not be back reads its account at the expiry (8805f66) | 0 |
| The first account proof after a drop did not count for orders that gave up during it | Round trips of `[100, 1500]` ms, second devices and drops | One phone took 8.7 s | A retried question gets a new number (6a5e296) | 5.8 s |
| The next read was timed from when the last answer arrived, so a slow answer or a late generator counted twice | By reading, then in a test | | Timed from the question (6a5e296) | |
| An attempt that was still being proved on the device was waited for until it expired | By reading, then in a test | | Only an attempt that was sent counts (6a5e296) | |

We cannot say which of these made the 58. The first fits best: that run's second outage began 18 s after
the first had ended, just as the attempts made on that return expired. Its generator was also up to 2.4 s late.

## Why the audit changed

No wallet can meet a deadline that falls while no replica answers. The audit already counted the 60 blocks in
blocks, and so excused an outage that began a moment before the expiry, but not one that began a moment after.

| Rule | Verdict |
|---|---|
| A longer grace | Not built. It is looser in every run |
| 20 blocks in place of 5 s | Not built. It would excuse a chain that is only slow |
| The 5 s stop from four block intervals after a block until the next | Chosen. With no such gap the deadline is the same to the ms |

It is more lenient in an outage, so the summary also gives the count by the old rule, as `late_by_the_clock`.
Both rules go by the headers' times, and neither holds once most replicas' clocks have jumped.

## Options that we turned down

- **Let any proof from after the order count for its failure**, which would save a round trip. A phone that finished an old walk
  after minutes offline could then report "failed" for a key that its other device had paid meanwhile.
- **Have every ticket holder read its account at the expiry.** That is a third call for each return in a surge,
  and the next attempt finds the same thing.

Not waiting for an unsent attempt opened a hole, which we saw before it landed. Its order could fail, be renewed with
another amount, and the old proof then go out. Such an attempt is now dropped as soon as one of its orders gives up.

## What is left

- **Very slow phones.** A phone that is behind needs two round trips, and three if its records take two pages or it gives up
  between them. Three seeds of the third workload counted 3, 5 and 0 payments both before and after. Each time they
  ended together, after what look like two trips of 2.9 and of 2.5 s. A harsher workload counted 2 before and after, and a
  trace shows three trips of 1.66 s. The records would have to ride in the account's answer ([catching-up.md](catching-up.md)).
- **A saturated connection.** Two of twelve runs in [connections.md](connections.md) counted one payment, 0.7 and
  1.1 s late. We think that its reads were held or refused, but it did not recur under a trace.
- **A starved generator** still makes its wallets late. Such a run is marked invalid, and its count stands.
