# Why the bulk cost three times as much on a fleet

## The problem

[The bulk](bulk-load.md) took 225 µs of CPU a transaction on one machine, and 600 to 800 on [the fleet](stairs-with-watches.md). It kept its schedule there only up to 50,000 taps a second.
The aim was 100 µs, and 100,000 taps a second from 130 cores.

**The first aim is missed.** It now takes about 220 µs with 2 gateways, as before, and 300 with 54, from 420. On the fleet it takes 340, and [kept its schedule](#on-the-fleet) at 100,000 taps a second.

## Where it went

These are the cores of all 40 load machines, from that run's samples of each thread.

| Taps a second | The bulk's threads | Processes of listeners and real phones | Real wallets | The virtual network | Withheld by the hosts |
|---|---|---|---|---|---|
| 30,000 | 28.2 | 9.8 | 1.6 | 29.0 | 40.3 |
| 50,000 | 39.7 | 12.1 | 2.1 | 37.6 | 36.3 |
| 70,000 | 51.7 | 13.8 | 2.5 | 44.6 | 27.4 |

A line through the first and last rows gives 450 µs for each further transaction, and 17 cores that do not depend on the load. The causes:

1. **26,000 sessions.** Each machine had about twelve shards, and each shard was a back end with a session to all 54 gateways. An idle one pings twice a second.
   A shard's 340 calls a second were so thinly spread that each took its own packet, and a bare acknowledgement each way: over four packets a call.
2. **360 processes**, one for each shard's 280 listeners. Each woke every 10 ms to see whether it was late. A listener's claims also crossed a pipe, and were sealed at the full price.
3. **Slower and uneven hosts.** For the same work at 30,000 the machines took from 0.6 to 1.7 cores, and the dearest had up to 3.7 of their 6 withheld. A host's worst moments decide validity.
4. **Fresh memory.** Each machine grew by 400 MB in 140 s. Here, clearing huge pages was the profile's largest line, with 7%. It comes in stalls of milliseconds, inside a shard's turn.

I had also suspected the real wallets, and the phones' sorting of 54 gateways for each call. The real wallets' threads were 4% of the load. The sorting was not measured.

## What was changed

| Change | Why |
|---|---|
| A shard's shared connections lead to three gateways, one in each zone. The extra reads of one turn go to one of them | Cause 1 |
| Listeners join the crowd if the process has files for them | Cause 2 |
| The set-up touches the run's memory, and the allocator never hands it back | Cause 4. Clearing pages fell from 7.3% of the profile to 0.7% |
| Taps and reads go first, then reactions to answers, then claims. A turn does 1 ms of the last two, and asks for another | Cause 3, and overload. Refusals make work, which used to stand in one queue with the taps |
| A part has three shards for each thread, in place of two | A thread that stalls in a turn holds up that shard |
| Each UDP socket has a task | A turn no longer asks all 54 |

**The first change also makes the servers look cheaper,** by 10% here. They get the same calls, on fewer sessions. No workload says how many back ends there are, and the old number followed from
the generator's own threads. `--shared-gateways 54` brings back the sessions. Real wallets and the busiest servers' wallets keep one to every gateway.

On a quiet virtual EPYC of 32 threads, three runs each, in turn. The first row is one fleet machine's share of 100,000 taps a second, with all the servers beside it. Every run was valid and clean.

| µs a transaction | 9c9b04e0 | 93e36d25 |
|---|---|---|
| 54 gateways, 2,500 taps a second, 8 shards: the generator | 458; 423; 406 | **307; 304; 290** |
| The same: the servers | 3,545; 3,313; 3,234 | 3,061; 3,057; 2,967 |
| `cold-evening.toml` at 10,000, 2 gateways: the generator | 230; 222; 209 | 220; 220; 209 |

So the number of gateways explains 200 µs, and 120 of those are gone. The rest of the fleet's 600 is its hosts and its network, which one machine cannot show.
The changes were not timed one by one. Those that do not depend on the number of gateways or listeners gain no CPU time, as the last row shows.

A machine with a load average of 80 to 100 stood in for a bad host. The bulk's two threads waited for a core three times as long as they ran. At 700 taps a second, one run each:

| | Taps over 50 ms late, in each 10 s | Reactions late, at worst |
|---|---|---|
| Taps first, in turns of 3 ms | 12.3%, 12.6%; and again 10.3%, 11.2% | 26%; 21% |
| Turns of 1 ms that always finish their taps, and memory touched beforehand | **0.71%, 0.10%** | 5% |

The real wallets were on time in all three. The machine's other load was not steady, so a part of that gain may be luck.

**My first version let reactions wait without end.** I then offered 1,500 taps a second to a pool for 240, on the same starved cores. In two runs each, late taps fell from 91% to 31% and 23%.
But the audit now failed, with 8,350 and 1,099 late outcomes that were the generator's own doing. With a little more CPU such a run would have passed as valid, and blamed the servers.
So a reaction gives way only for a while, and a generator that cannot keep up shows it in its taps. With a bound of 1 s, on three cores, in turn with the old program:

| Taps late, in the worse 10 s | First pair | Second pair |
|---|---|---|
| 9c9b04e0 | 47%, with a clean audit | 90%, clean |
| With the bound | 7%, clean | 52%, with 643 late outcomes |

On six cores two further runs had 0.11% and none. An outcome takes several reactions in a row and has 5 s, so I then halved the bound. That last step was not measured.

To see that it is still faithful, 4,881 taps met a pool for a quarter of them, with six gateways. The bulk's wallets asked for 31,554 calls and their links sent 31,782.
Real wallets asked for 31,684 and sent 31,698. Both left 71.3% unpaid, with a clean audit.

## A stall that looked like a silent gateway

The phones' clock stands still after 50 ms of a stall, and a steady phone copies its payment after 30 ms of silence. So a packet that a stall held back for 30 to 50 ms made its phone send a copy,
which a test in virtual time confirms, and that costs the pool a second proof. That may be a part of the 4 to 7% of copies on the fleet. A packet that leaves late now gets its answer that much sooner, as far as its way down allows.

## On the fleet

`lab/fleet/stairs.toml` was played once more, with the same 40 load machines of 6 cores. **It was the first valid run at full size.** The servers had changed too, and no longer collapsed, and the hosts were others.

| | Before | Now |
|---|---|---|
| µs a transaction at 30,000 taps a second; at 100,000 | 800; late | 535; 337 |
| Sessions' packets a second at 30,000 | 480,000 | 257,000 |
| Taps over 50 ms late, in the worst 10 s | 89% | 0.14% |
| The bulk's reactions, likewise | | 0.36% |
| Cold p50 / p99 over the run, ms: real wallets; the bulk | | 512 / 918; 509 / 905 |

At 100,000 the generator had 54 cores busy. The median machine had 2.9 of its 6 idle and 0.8 in its virtual network. So 130 cores might do, but **that was not tried**.

The audit found 129 outcomes late by the clock, and excused all by a pause. In seconds 110 to 113 the log stalled, and wallets got 32,000 refusals. The 1,125 cold taps that waited over 5.5 s were all made in seconds 110 to 117.
17 of them were real wallets', which is their share, so the bulk did not cause it. Only one payment of the run did not commit, and it heard so after 53 ms. So the 129 had committed, and their wallets sat out a pause.
The one unpaid tap expired, and was not a plain cold tap. Neither can be named, since the list of payments stayed on the fleet.

That excuse was too wide. A refusal of any call, such as a mailbox read, excused all of a phone's open payments, and so did a client's own refusal. Now only a gateway's refusal of a call about that payment does.

## What stands in the way

The profile is flat. As shares of the bulk's threads, with six gateways:

| Part | Share |
|---|---|
| Cold links: the machine, sealing and packets | 28% |
| Shared connections: extra reads and warm phones | 18% |
| Wallets building payments and claims | 17% |
| Wallets taking answers | 12% |
| Listeners' sessions | 6% |
| The generator's own timers, checks and records, and the rest | 19% |

Building first payments beforehand would save under a tenth. 100 µs needs a calm path that runs neither the wallet nor the link, which is the design that [lost before](bulk-load.md#two-designs) because it must copy both.
`sendmmsg` would save only the entries to the kernel, and I did not build it: all sending is 5%, nearly all of it below the system call. Unconnected sockets would need the error queue to learn whose packet a host refused.

**A thread that stalls inside a turn still makes that shard's taps late.** A tap also counts as on time once its phone's link has it, so a stall during its way up is missed. A whole machine that stalls for 2 s spoils a run of 40.

For `cold-evening.toml --scale 3`, 50,000 transactions a second at 280 µs for the servers, 145 for the provers and 215 for the generator are 32 busy threads of 32.

## The merge

It printed 32 µs a transaction for the generator, since it kept only the first part's CPU time. It now adds them up.

Its 140 s on 8 cores, from the samples: 20 s reading 40 records on one thread, 25 s building the ledger of 30 million accounts, 80 s replaying, and 12 s writing the results.
The records are now read together and the largest results written together. The replay is unchanged, and the audit of the valid run's 20 million transactions took 126 s.
The replay kept 5.5 cores busy: 2.6 in the ledger, 1.4 checking proofs and books, and the rest fetching five copies of each block. At that price 18 million transactions are over 500 core-seconds, so **60 s cannot be had on 8 cores**.

## The servers, from the same samples

At 30,000 taps a second they took 865 µs a transaction. 255 of those were spent before the first tap too, and each further transaction up to 70,000 took about 340.

| Threads | Cores before the first tap | At 30,000 | At 70,000 | Doing |
|---|---|---|---|---|
| Gateways' home and doors | 4.5 | 20.0 | 33.0 | Calls. The machine itself took 4.9 of the 20, and sockets, sealing and waking the rest |
| Gateways' other workers | 4.7 | 8.1 | 8.8 | Links to other servers, at nearly any load |
| Dispatchers | 2.4 | 4.5 | 6.3 | |
| Replicas' ledgers | 0 | 3.4 | 6.9 | |
| Replicas' other threads | 1.1 | 7.1 | 10.1 | Links, reads, the log and checkpoints |

With no fault, gateways also refused 4,300 calls a second as unavailable at 30,000, and 14,400 at 50,000.
