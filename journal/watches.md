# Watches, at the gateway

## The problem

Each gateway took every transaction of the network and kept every account. [At full size](where-0.6.md) those feeds filled the replicas' links at 70,000 payments a second.
A gateway with 20 million accounts took 1.5 GB, and loaded them all again after each start and each gap in its feed.

## The design

A gateway names accounts and mailbox tags to one replica, and gets each block cut down to those, with a multiproof. [The manual](../docs/gateway.md#watches) describes it, and
[watches/mod.rs](../crates/gateway/machine/src/watches/mod.rs) states the invariants. A row or a mailbox's start exists only while its key is live, so "unknown" needs no state of its own.

| Question | Chosen | Turned down |
|---|---|---|
| How a drop and a new add are kept from crossing an old answer | No watch ends before its add is answered | Matching each answer to its add, which every reader would have to get right |
| How a late copy is told from a new payment | The call waits for its row **before** it is given a lane | Sorting it as a payment. A late copy would then be refused for want of a pool, and a shed payer's questions would go to the replicas |
| Who keeps a watch alive | Jobs and listeners count themselves in and out. Calls, holds and dormant copies only extend a time | Times for all. A job remembers that it extends its account, which is wrong once its watch has lapsed |
| A sent job after a gap | It waits for its reference to expire, if its rejection fell in the gap. After 64 blocks it has. A replica that has just started keeps fewer, and the job then waits for up to 60 | Sending it again. An unsent claim may yield to a payment, while its first copy can still commit |
| One slow replica | Move once waiting has cost as much as moving: 0.15 s, the round trip, and 1 µs a watch | Two streams at once. Each key would be live on each at its own time, and the replicas would hold every watch twice |
| Evening the spread over the replicas | After 100 µs for each watch | At once, as before. Any replica's hiccup would make most gateways name 200,000 tags again |

The turned-down options were not built. **A receipt can therefore still wait for one slow replica**, for that 0.15 s and up to one probe's period more. In virtual time, with a replica that answers
probes and cuts no block, the receipt came within 0.5 s of the call. With the old rule, which waited for 1 s of silence, it did not.

## Measured

One machine under a load average of 60 to 160, on four cores, one run each. These figures are from before rows could be late, and before the change to reads. Counts are sound there and times are not. 0.6.0 is a release build and the other has the tests' profile, so CPU is left out.
Three replicas, no listeners, and `tally bench-ledger --cluster DIR --rate 4000`. Bytes and packets are the kernel's counts for all of the gateways' connections to the replicas, over 15 s.

| 20 million idle accounts, one gateway | 0.6.0 | Watches |
|---|---|---|
| Its peak memory after a start, three starts | 1,478 to 1,484 MB | 67 to 70 MB |
| The same under the load | 1,493 MB | 123 MB |
| From its start until it needs no further loading | 12.5 to 13.6 s | 0.25 s |

It calls itself `ready`, and answers datagrams, only after 2.6 s in both. That is the guard against replayed datagrams, and has nothing to do with accounts. Sessions are served from the first block.

| Gateways | From the replicas, bytes a transaction: 0.6.0 | Watches | Packets a second, both ways: 0.6.0 | Watches |
|---|---|---|---|---|
| 1 | 83 | 121 | 476 | 795 |
| 2 | 161 | 151 | 829 | 1,532 |
| 6 | 475 | 209 | 2,344 | 3,995 |
| 18 | 1,427 | 337 | 6,860 | 8,236 |

A further gateway cost 79 bytes a transaction, and now costs about 11 at this rate. Those 11 are 42 KB/s of headers, probes, grants and short runs in the multiproof, so they shrink as the rate grows.

## What it costs

- **Packets.** A gateway sends an interest up to every 4 ms, and each is answered. That made it 75 to 350 packets a second dearer than with the whole feed at this low rate, where the feed was small. It does not grow with the load.
- **One gateway alone takes more bytes**, since each account's first row and the proof come on top.
- **A cold payment waits for its row**: a round trip to the replica, and up to 4 ms.
- **A mailbox that nobody listens to is read from a replica**, also within the last 64 blocks.
- While gateways tell each other of accepted payments, each watches the accounts of all of those. In a surge that is the whole feed's rows again.

## What the tests found

| What we first built | What happened | The mend |
|---|---|---|
| Jobs with no row were proved only after 1 s of an outage | In the simulation, a gateway with 300 ms on its links missed 3 s for a receipt in the first seed. With such links at all gateways, 138 of 200 proofs committed in an overload, where 170 must | Prove whenever rows are 0.15 s late. The overload then passed, and the slow gateway failed at the fifth seed |
| Lateness was found by waiting for it | That wait itself took 0.2 s | A round trip that long makes rows late at once. By the smoothed round trip the twentieth seed failed, since the link had only just turned slow. So it goes by the latest probe |
| A job with no row counted among those that wait for a parent | A stranger's orphans filled that allowance, and a real payment was refused | It counts as a job under way until its row shows otherwise |
| The feed left any replica that was not usable | After an outage, probes come back one by one. The feed moved twice in 40 ms, and named every watch each time | It stays for two probes' time |
| The random test switched its faults on and off at random | One seed had its rows frozen throughout, and checked none | Faults heal within a dozen steps, and each seed must check rows, notes, receipts and "never" |

The random test was checked with four deliberate breaks, and found each within 3 s: an overflowed tag was ignored, a tag that became live woke nobody, a dropped account kept its row, and a dropped tag kept its start.

So a stranger can have a made-up state proved while a gateway's rows are late, and not only in an outage. The job is withdrawn when its row comes, and nothing reaches the log.

## Mirrors

A gateway left a mirror that was over a block behind, since its receipts came from there. Mirrors now only answer reads, so it stays for as long as one serves and answers probes within 0.2 s.

## The window on reads

[The window](read-window.md) was halved when a gateway guessed from its probes and its batches that the replicas were full. Replicas now pace their own answers, so that guess would never fire.
But a read that a replica refused was tried at every other, and then by its wallet again, which is five refusals for each read too many.

We had meant to delete the window. With a fixed one of 16 MiB, the backlog would sit in the replicas' queues and come back as refusals, and payers would lose their place in it. So the guess went, and the window stayed:
each line's is halved when a replica says that it has no room, once for each round trip, and the read waits at the gateway. In virtual time, against a model of the pacer on a link that is offered three times its rate,
under a sixth of the tries are refused. With the real pacer, the simulation's 54 gateways keep a p99 of 0.68 s while their mirrors pause. They did so before this change too, and it is not measured on real processes.

The phases after an outage stay too. They put payers before bystanders and spare the gateway's own cores, and a replica knows of neither.
