# A silent leader, and commits that followers work out

## The problem

When the leader vanished, the p99 of the next 10 s was 1,070 ms against a target of 900, so blocks could stop for only about 350 ms. Followers
waited out a lease of 400 ms before anyone stood. And in calm, a follower learned of a commit three one-way trips after the close.

## Detection

openraft has one lease for two jobs: how long a follower backs its leader, and how long a leader goes on without answers. Halving it would
stop the log on any link with a round trip of 200 ms, so we left it. Followers ask each other whether the leader is silent, and if a majority says so, the one with the
longest log stands as if the leader had handed over. openraft then ignores the lease. No read relies on it, so this touches only timing.

The patience is two heartbeats of 25 ms, a hiccup of the leader's and half of one on the link: 200 ms. A follower counts only time in which it ran itself.
Patience grows to one and a half times the longest silence of the last 10 s, so slow links cause one election and not a series. A second failure within 10 s therefore takes longer.

In virtual time, with replicas 10 ms apart, the next commit comes under 300 ms after a silent fault, whoever has the longest log. It was 485 ms.

## Inferred commits

Each replica tells the followers how far it has stored. Of three, a follower then knows of a commit after one trip, and of five after two.

The obvious form is unsafe behind the rejoin gate. The leader stores an entry, says so and rolls back. It polls a follower that the entry has not reached, and opens without it. The
entry then arrives from a socket's buffer, and the follower counts the forgotten notice. So a poll voids all earlier notices, by changing a token that each must carry.
`a_leaders_forgotten_notice_commits_nothing_when_its_entry_arrives_late` fails without that.

## What each gains

`tally bench-ledger --rate 17000` for 30 s, on three 4-core virtual machines 10 ms apart with a gateway in each zone. The leader was frozen twice in each run. One build, with a part switched off, and one run of each.

| Build | p50 | p99 | Longest wait | Longest stall |
|---|---|---|---|---|
| All | 123 ms | 544 ms | 750 ms | 399 ms |
| No inferred commits | 134 | 587 | 734 | 582 |
| The first block does not wait 30 ms for resent batches | 124 | 537 | 773 | 570 |
| Followers wait out the lease | 128 | 810 | 1,013 | 569 |

Inference takes about 10 ms off every payment, and detection 260 ms off the worst. Three repeat runs were lost, because our script did not wait for their audits.

The stalls were longer than we had calculated, and the 30 ms wait gained nothing that shows. On one machine, with no delay, the gaps between full blocks were 242 to 307 ms. So we
suspect that across zones the resent batches missed the first block, since the connections for relays and for a new leader's entries were opened only when first needed. They are now kept open, and
the first block waits up to 100 ms for the first batch. That cause is a guess, and its gain has not been measured by itself.

Before that last change, the whole path at the evening peak had a p99 of 757 ms in the 10 s after the leader vanished, and 535 ms in calm.

## False elections

In three minutes at the peak on those machines there was none, and no silence reached 90 ms. The short runs above, which include starts and hand-overs, had silences of up to 150 ms.

## Not built

| Idea | Why not |
|---|---|
| Apply a block while its close commits | Calculated at 6 ms alone. After inference it could overlap only a follower's sync, about 2 ms, and the ledger would need a way back |
| Let the attestation be the acknowledgement | It would save the last trip, but a replica would sign headers that never commit. One stolen key and one such signature would forge a block proof |
