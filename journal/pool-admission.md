# Admission: a short queue sorted by place, and tickets for the rest

## The problem

A witness lives 15 s and a surge makes people wait a minute, so most of those waiting cannot be in the
queue. They must still be served in order, at any dispatcher, with no gain from hammering and no idle
slot when they never come back. Each return costs a rebuilt witness and a round trip, so there must be
few of them.

## Options

| Option | Verdict |
|---|---|
| Numbered tickets and a "now serving" counter | Not built. Numbers mean nothing to another dispatcher, and the counter must guess how many holders have left |
| Reserve a future slot for each ticket | Not built. Slots idle when holders leave, and the reservations are wrong as soon as the pool grows |
| A place is the time of first asking. The queue is sorted by place, and an earlier place pushes out the latest | Built |
| First come with back-off, and newest first | Built as baselines in `tally pool-sim --compare` |

Pushing out needs no estimate to be right. Estimates only choose the time to come back, and a wrong one
costs an extra return or a little order, never a slot.

A ticket alone does not stop hammering: one who hides it is a newcomer each time, and gets more draws at
any room that appears. So the dispatcher also remembers each holder. The same table gives the quoted
wait, and lets offered load count a repeat once. A ticket is bound to the nonce as well as the account,
or one old place would jump the line for ever, and to the class, or a cheap claim would reserve a place
for a later payment.

## Tuning

`tally pool-sim workloads/surge.toml --scale 0.2`, seed 3, changing one constant of commit 5836792 at a
time. That commit told a holder to sit out the first 8 s of a wait and 40% of the rest.

| Change | p99 | Worst 10 s | Claim lag p99 | Waste | Refusals |
|---|---|---|---|---|---|
| None: 8 s queue, 1 proof in 50 for claims, return within 25 s | 58.1 s | 60.2 s | 175 s | 0.22% | 1.49M |
| Queue of 2 s | 57.5 s | 58.1 s | 176 s | 0.10% | 2.22M |
| Queue of 4 s | 57.8 s | 58.4 s | 175 s | 0.13% | 1.85M |
| Queue of 11 s | 58.1 s | 60.7 s | 174 s | 0.27% | 1.37M |
| 1 proof in 10 for claims | 64.1 s | 67.6 s | 113 s | 0.26% | 1.66M |
| 1 proof in 200 for claims | 57.2 s | 58.9 s | 193 s | 0.22% | 1.47M |
| Return within 10 s | 58.0 s | 59.9 s | 175 s | 0.21% | 1.79M |
| Sit out 20% of a long wait | 58.0 s | 59.6 s | 169 s | 0.25% | 1.67M |
| **Sit out all of it, within 25 s** | 57.9 s | 58.9 s | 177 s | 0.14% | 1.36M |
| Sit out all of it, within 120 s | 82.0 s | 90.1 s | 215 s | 0.09% | 1.11M |

We were right that a quoted wait cannot be trusted: the pool grows almost fivefold during it, and
believing it in full costs 24 s at p99. We were wrong that this needs a discount. The 25 s cap does the
whole job, and on seeds 4, 5 and 6 dropping the discount left p99 within 0.2 s, cut refusals by 8 to 9%
and cut waste from 0.21% to 0.14%. So the discount is gone. Without it the cap matters: at 40 s, p99 rose
by 2.6 to 3.6 s.

The queue's length hardly moves the wait, only the number of returns, so we kept 8 s. The claims' share
is paid for directly in payers' waiting, and 1 in 50 costs about a second.

## A hiccup is not a surge

After a dispatcher was cut off for 10 s, the line stayed non-empty for 50 s with the slots idle. We
suspected tickets that nobody held. They were real. For a second the pool had looked as full as in a
surge, so claims were quoted their guaranteed 2% and told to come back in up to a minute, and nobody can
be called back early. The simulation never showed it, as nothing in it stalls.

Smoothing the estimate would only move the edge, and a lower cap for claims would multiply their returns
in a real surge, so we built neither. The time to come back is now at most as long as the overload has
lasted, or 2 s (21e2f1f). Two runs side by side at a tenth of the peak, with one dispatcher cut off and
one killed, on a machine so busy that it added stalls of its own and neither run counts as valid:

| | Before | After |
|---|---|---|
| Claim lag p99.9, phones | 48 s | 8.0 s |
| Claim lag p99, busiest merchant | 36 s | 6.0 s |
| Claims unfinished 30 s after the load ends | 3 | 0 |

In the simulated surge, seeds 3 to 5, it costs 1 to 3% more refusals and moves p99 by 0.1 s at most.

## Merchants could not keep up

After two outages at the peak, the busiest merchant claimed under 180 notes/s of 1,000 for 160 s. An account has one
transaction out at a time, so it claims at most 1,024 notes for each wait in line, and the claims' line was minutes long.

| Option | Verdict |
|---|---|
| Count a large claim as a payment | Our first idea, not built. A full queue of payments is 8 s, which is 128 notes/s |
| Put it ahead of payments | Not built. A stranger can name 1,024 nullifiers for nothing, and only a prover can tell |
| An earlier place for more notes | Not built. The ticket would carry that place to a small claim, and a flood would starve phones |
| A class of its own, which takes turns with other claims at their 1 proof in 50 | Built (f91b36e) |

A bulk claim makes no note, so no payment can ride in it. A flood of false ones can halve other claims' share and
delay merchants, and costs payments nothing. The threshold of 32 notes is from a sum, not a sweep: the surge's merchants get 1,900
notes/s, and half the claims' share of its first pool is 43 proofs/s.

`tally bench workloads/surge.toml --scale 0.5 --scale-time 0.2 --until 85 --set give_up_s=30 --set wallets=1000000`,
alternately on a quiet 32-core machine, with timer proofs. All six runs were valid and clean.

| | 9abfa5f | 8805f66 |
|---|---|---|
| Busiest merchant's claim lag p50, s | 14.5; 14.5; 12.2 | 2.0; 2.2; 1.5 |
| Its p99, s | 28.0; 43.2; 40.7 | 9.5; 12.5; 9.5 |
| Phones' claim lag p99, s | 48.6; 48.3; 48.8 | 49.2; 49.2; 49.3 |
| Ordinary p99, s | 17.86; 17.83; 17.88 | 17.84; 17.89; 17.90 |
| Lowest slot use | 96.1%; 97.4%; 96.3% | 97.0%; 97.0%; 97.3% |
| Waste | 0.06% in each | 0.05%; 0.06%; 0.06% |

We took the remaining 10 s to be a small claim that had got into the queue, with the later notes waiting behind it. A bulk claim now overtakes
it after 1 s (719bfd2), which these runs do not include. A phone with one note still waits as long as the overload lasts: only
proofs taken from payers could shorten that.
