# A simulation that can be overloaded

## The problem

Tally collapsed in three ways: its gateways fled from the mirrors, a gateway with cold phones stayed full after its load had fallen, and the pool filled with voids.
Each was found late, on many machines, in runs whose generator was itself late. `lab/sim` ran the same state machines and showed none of them, because a link had no rate, work had no cost, and a phone's client was a stand-in that never repeated a packet.

The aim was a model in which all three fail **for the measured cause**, with no rule that was written to make them fail.

## The model

A message says its kind and its size, which is that of its real encoding. It waits for its sender's link, travels, waits for its receiver's link, and then for that machine's cores.
All three are one mechanism, `network/station.rs`: work waits in lines, and the lines that have work get equal time, half a millisecond at a turn.

| Stage | A line is | Dropped when full |
|---|---|---|
| A link, each way | A connection. All phones share one for each kind of message | Datagrams, after 50 ms |
| The cores | A thread: datagrams, sessions, handshakes, the machine's own work, and each kind of peer | Datagrams, past 8 MB with the kernel's records |

A full link also lets 50 ms of work into one queue, so a probe passes another connection's backlog and still comes late. A machine with no capacity makes nothing wait and draws no random number, so the older scenes are as they were, but for the mirrors' stream below.

| Choice | Chosen | Why not the other |
|---|---|---|
| One queue for a link, or a line for each connection | Lines | In one queue a vote waits behind a whole snapshot. TCP does not do that, so every scene would collapse by construction |
| Packets and windows of TCP, or equal shares | Shares | Far fewer events, and fairer than TCP is, so it errs towards calm |
| CPU by the host's clock, or by prices | Prices | A seed must replay, on a busy host too |
| A second copy of the client's rules, or the client | The client, as a state machine | The copy would be the thing under test |
| A written limit, or a measured one | Measured, in steps of a tenth, before each scene | Fewer packets raised the gateways' limit from 620 to 682 on the first day. A written limit would have eased the scene with each such gain |

These were reasoned, and not raced: none of the rejected ones was built.

### Prices

The receiver pays, in µs. The gateway's were fitted to 118 saturated spans of 0.6.0, with an error of 25%. The others come from its runs at 20,000 payments a second.

| Work | µs | From |
|---|---|---|
| A ping, a grant, a vote, or any message between servers | 7.4 | The kernel's send (4.7) and receive (2.7) |
| A datagram, with its opening and its answers | 27 | The fit |
| A handshake | 83 | The fit |
| A call on a session; the same if it is served as a read; as a transaction | 5.5; 18; 34 | The fit |
| A transaction at a dispatcher | About 20, by its bytes | 17 to 22 measured |
| A transaction at a replica: as it arrives; when its block is applied | 2.6; 11.4 | 43 measured for three replicas |
| A transaction in a mirror's block; in a feed | 14; 1 | The replica's. The feed's was below the noise of 2, so 1 is a guess |

### Scale

A rush of 190,000 taps would take about ten minutes. So one tap stands for `scale` taps. Dividing every rate by the scale was the first idea, and is wrong: pings and headers do not shrink with the load, and would fill the links.
So only what grows with the load is multiplied: whole messages for calls, and the bytes beyond a header for blocks and batches.

The product's own constants are not scaled. A gateway's least window of reads is one of the flight's causes, so that scene is not scaled at all. It has a small load and narrow links, as region-4's own case has.

Scale costs some accuracy. The limits that were found at 25 are 2 to 18% below those at 10, probably since each tap is a larger lump.

## The three collapses, simulated and measured

The simulated figures are of seed 0. Commit aeb0de05 is 0.6.0 with only `lab/sim` changed. 908aa1ea also has the client as a state machine, with 0.6.0's behaviour.

### The rush

The pool makes 1,000 proofs a second, and is offered 5,000 payments for 30 s and then 500. Nothing was tuned: the first run gave 922, 422 and 3.2 to 3.6 s.

| | Measured, one valid run | Simulated, 908aa1ea, scale 25 |
|---|---|---|
| Receipts a second, early in the rush | 930 | 925 |
| The same, at its end | 390 to 450 | 438 |
| Voids' share of the proofs then | Every other one | 490 of 995 |
| Median wait afterwards, to the end | 3.3 to 3.8 s | 3.3 to 3.8 s |
| Notes left unclaimed | 21,288 | 14,300, of those due 5 s before the end |

Its control, at 600 payments a second, had a p99 of 0.64 s (aeb0de05).

### The flight from the mirrors

54 gateways take 100 taps and 1,100 reads a second, and each replica's link carries 1.2 MB/s. Both mirrors pause for 3 s.

| | Measured: 32 gateways, 3.6 MB/s | Simulated, aeb0de05 |
|---|---|---|
| The busiest link, before; after | 70%; 100% | 48%; 100% |
| Payers | None had a receipt within 5 s, 10 to 21 s later | 76% and then 79% of the taps were paid. The median wait rose to 4.7 s, and was still rising |
| With no pause | It collapsed too, on a busy machine | p99 0.53 s |
| What filled the links | Not traced | Feeds 1.5 MB/s, reads 1.2, probes 0.8 |

So the simulation shows what the real case could not: the pause alone begins it, and feeds are the largest part. The link's rate was chosen so that calm takes half of it. The lead did not move, as it did on the large fleet.

### A gateway with cold phones

Two gateways share a fifth of a core, and four phones in five are cold.

| | Measured, mostly invalid runs | Simulated, 908aa1ea, scale 10 |
|---|---|---|
| Datagrams read for each tap, in calm | 4.8 | 4.0 to 4.3 |
| The limit, taps a second | About 450. Its packets alone allow 620 | 620 |
| Paid at twice the limit | 50 to 135% of it | 109%, and then 76% |
| Datagrams for each tap, in the overload; after the fall | 12; 36 | 8 to 11; 33 |
| Of those, dropped | 78%; 63% | 66 to 88%; 76% |
| Dials for each tap, in the overload; after the fall | 0.9; 3.6 | 2 to 3; 7.7 |
| Calm after the fall | Not in the 14 s watched | Not in the 20 s watched |

At 720 taps a second, 16% over the limit, it had already tipped. The simulated limit is higher, probably because timers and wake-ups cost nothing there. It has twice the dials, and we did not trace why. The real gateway rations its handshakes, and the model does not.

With a tenth of the phones cold, four times the limit paid 18% of it, at a scale of 25. The measured runs paid 2 to 30%.

## What each mend did

| Scene | 0.6.0 | With voids last, watches, the replicas' pace and frugal phones |
|---|---|---|
| Rush: the worst 10 s; calm after | 44%; never | 97%; 7 s, with no claim left |
| Flight: the worst 10 s; their p99 | 76%; 5.3 s | 100%; 0.74 s |
| Gateways at twice their limit: the limit; the worst 10 s; calm after | 620; 76%; never | 680 to 750; 84 to 96%; never |

The mends were played together, so this does not say what each gains alone. The flight passed with watches and the pace before phones were frugal, and it has no cold phones.

**The flight's margin is thin.** On merges in between, its p99 was 0.96 s with seed 1, and once 1.20 s, which failed. With gateways that narrow their reads when a replica refuses them, seed 0 gave 0.74 and 0.63 s. The slow seconds are the two after the mirrors run again, when their missed blocks leave at once.
A replica's unused rate rests at 2 MB/s, which is above this scene's whole link, so it must first find that out.

## The table of narrow stages, on 0.6.0

At 908aa1ea, with a scale of 25 and deadlines of 8 s. Each cell is the share of the limit that was paid in the worst 10 s. Over 100% means that claims and reads waited.

| Narrow stage | Cold | Limit | 2 times | 4 times | 10 times |
|---|---|---|---|---|---|
| The pool | 0.1 | 950 | 101% | 93% | 61% |
| Dispatchers' cores | 0.1 | 1,209 | 103% | 116% | 1% |
| Replicas' cores | 0.1 | 992 | 28% | 1% | 0% |
| Replicas' links | 0.1 | 909 | 88% | 4% | 6% |
| Gateways' cores | 0.1 | 1,455 | 86% | 18% | 0% |
| Gateways' cores | 0.8 | 564 | 90% | 75% | 16% |
| Gateways' packets | 0.1 | 770 | 84% | 42% | 111% |
| Gateways' packets | 0.8 | 655 | 122% | 125% | 122% |

Calm came back, within the 10 s past its allowance that were watched, only for the pool (15 s) and the replicas' links (12 s), both at twice the limit. So no row held.

Trust two rows less. Measured replicas that were short of cores did not collapse, though they may have been barely over their limit. And more load paying more behind a short link is odd, and is not traced.
No row was played with the default deadline of 120 s.

## What went wrong

- **Mirrors fetched their blocks every 25 ms, whether or not the last answer had come.** That cost nothing on a link with no rate, and would have filled a real one with copies. They now take a stream.
- **The first flight had fled before its pause.** A gateway that finds no block at its start keeps its feed on a replica for 16 s. The scene failed, for the wrong reason, and only the bytes by kind showed it. Gateways now start after the ledger.
- **The first cold phones were warm.** Each wallet read its account as it was loaded, was told to use a session, and kept it. The gateways' limit came out at over 900. The count of 0.8 datagrams a tap, against a measured 4.8, gave it away.
- **We blamed the model for the collapse of replicas that are short of cores.** Judging was paid as an entry arrived, in a queue that the leader's credit could not see, and twice the limit paid 28%.
  The price moved to where the real ledger's thread is, and it paid 21 to 31%. So that was not the cause. The leader takes more than it can judge, and blocks fall to one in 3 s. Its credit is in bytes that are not scaled, so play it at a scale of 1 before believing it.

The second and the third would have passed for findings. Compare a scene's inner counts with the measured ones, and not only its verdict.

## What it cannot show

- Cores are one fast core. A single thread that binds, a lock, memory and disks have no price, and nor have timers or sending.
- A link never loses a segment of TCP, and a flood of datagrams gets only its share of a link.
- Every datagram costs 27 µs, which is the mean of 0.6.0's mix of requests and probes. A client that sends fewer probes is so flattered.
- The door's limit of 64 openings in a turn is not scaled, so at a scale over 3 its own queue never forms. Sessions do not ask the lanes' gate before a read.
- Warm phones and the extra reads use the stand-in, which never repeats a call. `--old-clients` has 0.6.0's repeats, but today's wallet.
- Raft is a stand-in, so a full link moves the lead only by a replica's own choice.
