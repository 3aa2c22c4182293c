# Version 2 in three zones

## The problem

Release 0.1.0 had a p99 of 890 to 960 ms with its replicas in three zones, slow spells that nobody could explain, and six single faults
that stopped payments while every node said "ready". One machine cannot show any of this: it has no zones, and one disk.

## The set-up

Commit 632958b. Each of three zones, 10 ms apart, had one replica (6 cores), one gateway (6), one dispatcher (4) and 500 timer provers of
4 slots (8). That pool has room for a lost zone. Three more machines ran the load in parts. The machines are virtual, and their hosts
took 3 to 21% of the servers' time. Each row below is one run with 3 replicas, and every audit was clean.

## Calm

| Evening peak | Transactions/s | p50 | p99 | Worst 10 s | Valid |
|---|---|---|---|---|---|
| For 75 s, with the payroll | 17,248 | 420 ms | 585 ms | 602 ms | No: one late second |
| For 20 minutes, 12,091,395 taps | 17,429 | 425 | 619 | 727 | Yes |

The long run had no change of leader and no slow spell: its worst window was 1.17 times its p99. So the old spells are gone, but we never
found their cause, and cannot say which change ended them. Gateways left a dispatcher 12 times in that run. They were always the two whose
hosts took the most time, 11 and 13% against 5%, so the rule was probably right to fire.

**The target of 600 ms was missed by the valid run.** Zones add about 70 ms to the median. Nothing prefers a near dispatcher or prover, so
two jobs in three cross a zone on each of those two hops, before the commit, the attestation and the feed cross again. We did not split
the wait by stage. Keeping a job in its zone while that zone has free slots should save about 13 ms, and is the next thing to try.

## The six faults

One run at 15,291 transactions/s, with each fault held for 25 s. It was **invalid**, with 10 late seconds in the generator. No tap went
unpaid and nothing was refused. The calm p99 was 553 to 572 ms. Windows are 5 s long.

| Fault | Release 0.1.0 | Worst p99 at its start | Worst p99 after that | What happened |
|---|---|---|---|---|
| A gateway is cut from the leader only | A third of all payments swallowed | 599 ms | 572 ms | It went through a follower |
| The leader's disk at 1 MiB/s | No receipt for 40 s | 717 | 584 | It handed over in about 1 s |
| A dispatcher is 200 ms away | p99 of 10 s | 796 | 580 | Every gateway left it within 1 s |
| A dispatcher on 50 Mbit/s | p99 of 10 s | 796 | 741 | It was tried again twice, and left each time |
| A gateway on 250 Mbit/s | p99 of 8.8 s | 583 | 575 | Nothing. With three gateways that link may simply not have been full |
| A zone is lost | 228,000 refusals at one neighbour | 1,472 | 571 | |
| All replicas paused for 15 s | 750,000 refusals a second, and 14 to 18 s to calm down | | | Taps from 2 to 7 s after the pause had a p99 of 947 ms, and later ones 581 |

The 741 ms is 1.3 times the calm figure, and so at the limit. Trying a slow dispatcher again costs the payments that are used for the trial.
