# Leaving the single machine

## The problem

Every figure so far came from loopback, where a link costs nothing and all processes share a clock and a disk.
We did not know whether `docs/operations.md` worked, what a real network adds, or what stops the ledger when
each role has cores of its own.

The runs are of 025f967 but for the last section's, on AMD EPYC virtual machines. Their network is tunnelled: a round trip takes at least
2 ms, a busy machine spends about one core on the tunnel, and one TCP stream carries 61-71 MB/s between some
pairs and 190-250 MB/s between others. Processors differ between machines too. Trust ratios more than levels.

## The evening peak

Three replicas (8 cores each), two gateways (4), two dispatchers (4), 1,000 prover processes of 4 timer slots on
five machines (4), and the load in two parts (8 each). The documented steps worked at the first try. For the zones,
each replica had its own, with 10 ms round trips between them, and the gateways, dispatchers and provers were spread
over them too. Runs are in the order in which they ran, each on a new chain. Every audit was clean, every tap was
paid, and no run had an election.

| Zones | Transactions/s | Ordinary p50 | p99 | Worst 10 s | Claim p99: phones | Busiest merchant | Payroll |
|---|---|---|---|---|---|---|---|
| 1 | 17,180 | 487 ms | 810 ms | 819 ms | 817 ms | 1,243 ms | 5.2 s |
| 3 | 17,118 | 523 | 847 | 856 | 862 | 1,478 | 5.6 |
| 1 | 17,129 | 502 | 826 | 840 | 835 | 1,254 | 5.8 |
| 3 | 17,123 | 563 | 891 | 909 | 915 | 1,714 | 6.7 |
| 3 | 17,125 | 559 | 886 | 909 | 908 | 1,487 | 5.4 |

Zones add 40 to 80 ms, so two runs of three are over the 850 ms that one machine is held to. That is four to eight
round trips. We had expected about two, for the commit and the attestation; but a job also crosses zones on its way
from gateway to dispatcher to prover and back, since nothing prefers a near one. We did not split the wait by stage,
or try routing by zone.

What each process used on the plateau of the first run, without the tunnel:

| Role | Cores | Memory | In, MB/s | Out, MB/s |
|---|---|---|---|---|
| Leader | 1.9 | 1.7 GB | 10 | 32 |
| Follower | 1.5-1.7 | 1.6 GB | 10 | 19 |
| Gateway | 1.1 | 180 MB | 45 | 58 |
| Dispatcher | 0.8 | 270 MB | 16 | 15 |
| Prover on a timer | 0.01 | 36 MB | | |

A replica's disk grew by 7.3 MB/s, or 425 bytes a transaction, of which bodies are 370 and indexes 33. The sizing
had guessed 500. It had also missed that the gateways, not the replicas, move the most bytes.

## Verification against gateways

`tally bench-ledger --cluster DIR --accounts 1000000 --seconds 20`, offering 50,000 a second for each gateway. The
gateways had one core each, so that they would be the limit. Three rounds, each on the chains of the last.

| Gateways | Committed/s | Median | Against one |
|---|---|---|---|
| 1 | 36,903; 28,467; 28,326 | 28,467 | 1 |
| 2 | 79,076; 75,349; 62,885 | 75,349 | 2.6 |
| 4 | 125,295; 125,763; 107,212 | 125,295 | 4.4 |

Round by round, two give 2.1 to 2.6 times one, and four give 3.4 to 4.4. Ratios above the count probably mean that the lone
gateway had a slower machine. Each gateway's core was full: half went to the gateway, a quarter to the tunnel,
and a fifth was taken by the host. The replicas used under 3 cores of 8. We did not find why later rounds were slower.

One cost does not divide. Each gateway gets the ids of every block from every replica and builds the block's tree,
whoever sent the transactions: 96 bytes and a hash for each transaction of the whole network.

## Is the leader's link the limit?

At Tallyway's peak, no: a follower needs 7 MB/s. To find where it is, we gave the same replicas four gateways of four
cores. One stream from the leader carried 240 MB/s to one follower and 64-71 MB/s to the other. One run each:

| Offered/s | Committed/s | p99 | Leader: cores of 8 | In, MB/s | To the near follower | To the far one |
|---|---|---|---|---|---|---|
| 150,000 | 149,953 | 449 ms | 5.4 | 70 | 70 | 70 |
| 300,000 | 250,529 | 3.2 s | 6.2 | 151 | 124 | 61 |
| 400,000 | 272,295 | 3.0 s | 4.9 | 193 | 107 | 47 |

The last four columns are means of 14 s within each run. So from about 150,000 a second the link is the limit for the far
follower. It falls behind, and the majority goes on without a spare. Had both links been slow, that would have been the
ledger's rate. What holds the majority at 250,000-270,000 is not settled: the near link and the gateways were half used,
and both replicas' processors were busy. The leader also took in more than it committed, because a gateway sends a batch again
whole when it is refused as busy.

| Option | Measured with plain TCP, into the far follower | Cost |
|---|---|---|
| One stream from the leader, as now | 61-71 MB/s | |
| Four streams from the leader | 133 MB/s | Entries arrive out of order |
| Gateways send bodies to each replica, and the log orders digests | 532 MB/s from four gateways at once | A committed digest must have its body on a majority; fetching missing bodies; collecting orphans |

We kept one stream: the limit is nine times the evening peak. We later built and measured both of the others, and stopped the
resending ([direct-bodies.md](direct-bodies.md)).

The first run at 300,000 gave no figure: the benchmark allowed a follower 10 s to reach the tip, and the far one needed more.
It now waits.

## Provers that really work

`real-work.toml` with no fault and no claims, offering 1.2 to 1.5 times what the pool could prove for 30 s. One slot for each
core. Proofs a second are means of seconds 5 to 29. All audits were clean.

| Cores | Machines | Proofs/s | For each core | Waste |
|---|---|---|---|---|
| 24 | 3 | 101; 102; 100 | 4.2 | 0.25-0.56% |
| 100 | 13 | 436; 446; 444 | 4.4 | under 0.01% |
| 392 | 54 | 1,733; 1,733; 1,728 | 4.4 | under 0.01% |

The pool grows in step with its cores, which were 98% busy. A core makes 4.4 proofs a second rather than 5: the work is
calibrated on an idle machine, and took about 225 ms with every core busy. The peak therefore needs 3,400 cores,
not 3,000, and the sizing now says so. The 24 cores were offered the most for their size, and 3% of their taps gave up after 15 s.

In the last run on 392 cores, one dispatcher did all the work and the other was idle. We had started every prover from a copy of
one folder with no `--name`, and a prover picks its dispatcher by its name. It cost nothing at that rate, and the set-up now says to name them.

## Again at de9decd

**The evening peak** ran on 14 machines whose hosts took 3 to 25% of the cores' time.

| Zones | Length | Commit | Ordinary p99, ms | Worst 10 s, ms |
|---|---|---|---|---|
| 1 | Full | de9decd | 844 | 878 |
| 3 | Full | de9decd | 958 | **1,853** |
| 3 | 60 s, alternating with the next row | fdf2007 | 941; 906; 899 | 1,030; 918; 913 |
| 3 | 60 s | de9decd | 890; **2,076**; 889 | 906; **3,009**; 900 |

Two of de9decd's four runs in three zones had a slow spell, and none of fdf2007's three. We did not find the cause. Commits kept pace with
proofs and nothing was refused, which points away from the replicas and the batching that had changed. The hosts were noisy, but so few runs
cannot clear the program.

**Gateways**, by the method above, with rounds that went through 1, 2 and 4 in turn. These machines were Zen 5 and much faster, so 50,000 for each gateway
no longer filled one or two of them. We added rounds at 80,000; those of four gateways came last, in a row.

| Gateways | Offered 50,000 each | Offered 80,000 each |
|---|---|---|
| 1 | 50,004; 49,967; 50,076 | 59,334; 57,658; 56,554 |
| 2 | 100,973; 100,043; 99,953 | 103,835; 105,635; 109,619 |
| 4 | 189,710; 190,041; 190,939 | 164,761; 165,068; no figure |

Two carry 1.8 times what one does, and four 3.3 times. Offered 1.7 times their limit, four keep only 87% of it. We suspect that the refusals
take the same single cores, and did not profile it. The run with no figure filled the disks of two replicas, because we had kept all three chains.
Both stopped and named the cause. None of the gain over 025f967 can be credited to the program: on the noisy machines of the evening peak, one such gateway
carried 22,811 a second at de9decd.

**Real proofs**, offering 150 and 550 payments a second, with clean audits:

| Cores | Machines | Proofs/s | For each core | Waste | Taps that gave up after 15 s |
|---|---|---|---|---|---|
| 24 | 3 | 105; 109; 104 | 4.4 | at most 0.14% | 0.1%; 0.02%; 1.5% |
| 96 | 12 | 421; 417; 418 | 4.4 | 0% | None |

We did not repeat the run on 392 cores.
