# A quiet fleet

The aim was that 54 gateways, 21 dispatchers and 5 replicas send at most 15,000 packets a second when idle, and take 1.5 cores, without the links between gateways.
**Both are missed.** Packets fell from 94,400 to 20,400, and cores from 7.4 to 3.0.

## The count

`lab/count-packets PROGRAM` starts that fleet in three zones, in a network namespace, and reads each socket's count of packets sent, bare acknowledgements included.
Both programs were built with one line changed, so that no gateway dials another. Three runs each, in turn, on 32 quiet cores: the median, with the range of the sums.

| Packets a second between | 0.6.0 | Now | By which change |
|---|---|---|---|
| Gateways and dispatchers | 58,662 | 2,049 | Reserves, rare pings, idle links |
| Dispatchers | 1,641 | 124 | Idle links |
| Gateways and replicas | 25,905 | 11,516 | Calm probes and reports, warm channels, rare pings. Watches had replaced the feed too |
| Dispatchers and replicas | 4,226 | 3,009 | Rare pings |
| Replicas | 3,748 | 3,561 | Rare pings |
| Unattributed | 193 | 128 | |
| **Those together** | **94,440** (94,224 to 94,507) | **20,396** (20,329 to 20,536) | |
| Dispatchers and 63 provers | 1,259 | 1,261 | |

| Cores | 0.6.0 | Now |
|---|---|---|
| Gateways | 3.86 | 1.52 |
| Dispatchers | 2.00 | 0.49 |
| Replicas | 1.51 | 0.95 |
| **All** | **7.39** (7.13 to 7.41) | **2.96** (2.95 to 3.03) |

On four busy cores the same count was useless: the fleet starved, sent a third less, and `ss` took so long that the sums came out negative.

### What stands in the way

Each kind of connection was counted in a network with three gateways, and multiplied out.

| Connection | Packets a second, each | In the fleet | What would end it |
|---|---|---|---|
| The roster, two calls a second to each replica | 14 | 3,800 | It serves the links between gateways, and goes with them |
| Replicas' heartbeats and probes | | 3,560 | Nothing tried. It does not grow with the fleet, and elections depend on it |
| Three idle sessions for reads to each replica, and a dispatcher's one | 3 | 2,750 | A ping every 10 s in `Patience::SERVER`, which was not in the counted program |
| A dispatcher follows all five replicas | 24 | 2,520 | Follow two. A third of it may be the filler that answers each header: not checked |
| A gateway's slices and its offers | 25 | 2,700 | One a block is the work itself |
| Calm probes | 4 | 1,100 | |

Without the roster and those sessions' pings it would be about 14,000. That is arithmetic, and no measurement.
Cores will not follow as far. An idle gateway takes 28 ms a second and an idle replica 190, and I did not profile either.

## Gateways and dispatchers

### The problem

Each gateway pinged every dispatcher 16 times a second, with a row for every other dispatcher, since that was how dispatchers learnt of each other.
Each dispatcher sent its status to every gateway after any change, as often as every 4 ms. Both connections of a pair had heartbeats in both directions.
In the pool's simulation, 54 gateways and 21 dispatchers made 36,000 writes a second when idle. With 630 jobs a second they made 104,000, or 165 for each job.

### Which dispatchers a gateway uses

| Option | Verdict |
|---|---|
| Three for each gateway, spread evenly over its zone | Not built. Provers follow the gateways' shares, so two gateways would gather a pool of 21 dispatchers on six cores, unless each knew the number of gateways. A lost dispatcher's provers spread over its whole zone, and its jobs would go to two neighbours. And two copies of a payment that enter one zone would no longer meet |
| Dial other zones only when they are needed | Not built. It puts two round trips between regions, up to 140 ms, before the first job of a failover or a spill. An open link that is idle costs 0.3 packets a second |
| Keep pinging all, but slowly | Not built. A far gateway's opinion is then stale. Two thirds of the gateways would go on giving a share to a dispatcher that its own zone had left, and it would keep its provers |
| **Its own zone's, with the rest in reserve** | Built. The zone is already the set over which provers' cells and accounts are spread |

So the term gateways × dispatchers is still there, divided by the number of zones and with a far smaller constant. A network with no zones has no reserve.

A gateway leaves the reserve when fewer than two dispatchers of its zone are in use, none has room, all are late or behind the chain, or it has had no block for 2 s.
A dispatcher that no gateway of its own zone pings says so, and is never held in reserve. Otherwise a zone without gateways would count as unused, and lose its provers.

**A gateway that holds a dispatcher in reserve abstains.** The dispatcher counts it as the mean of those that ping. The first design summed only the pings' shares.
On paper, a zone that filled up and turned to the others would then have raised *their* demand, and sent its own provers away.

### What carries the news

| News | Before | Now |
|---|---|---|
| Free slots | To all gateways, each 4 ms | In the same write as a gateway's proofs, at most each 4 ms. By itself to three gateways by turns, while 32 or fewer are free. To any other after 2 s |
| Another dispatcher's demand, wait and need | A row in each ping | From that dispatcher, when one changes by a 64th. A calm pool says nothing |
| Whether another dispatcher is well | Whether it had a row | One bit in each ping. It must still come from gateways, as a frozen dispatcher cannot say so |
| That a link lives | Heartbeats each way, each 0.9 s | On an idle link the caller beats each 10 s, and the other end only answers. So a gateway of 0.6.0 gets its usual pace with no code for it |

Pings stay at 16 a second while a gateway has any job out. Pinging only after a silence would find a frozen dispatcher as soon, but not a slow link, whose proofs keep coming.

### Failover and evenness

`crates/pool/prover/tests/limping/fleet.rs` runs the real routers, dispatchers and provers in virtual time: 54 gateways, 21 dispatchers and 630 provers, in three regions 50 ms apart.
It is deterministic. The old design ran the same file. Waits are from the job to its proof, in ms, of which the proof takes 200. Writes include jobs and proofs.

| Case | Writes a second, before | After | p99; longest, before | After |
|---|---|---|---|---|
| Idle | 36,288 | 1,008 | | |
| 5% busy | 104,292 | 13,723 | 202; 202 | 202; 202 |
| 97% busy | 390,274 | 100,463 | 256; 320 | **268; 337** |
| 130% busy for 5 s | 375,205 | 97,636 | 1,748; 1,884 | 1,739; 1,862 |
| 85% busy, all through one zone's gateways | 323,006 | 49,269 | 612; 955 | 606; 946 |
| 80% busy, a dispatcher freezes | 308,480 | 44,751 | 202; 673 | 202; 682 |
| It stutters | 309,232 | 44,340 | 202; 477 | 204; 477 |
| Its link turns slow and narrow | 310,802 | 47,136 | 202; 628 | 202; 623 |
| 55% busy, a zone vanishes | 231,895 | 50,324 | 520; 682 | 518; 682 |
| A zone's links turn slow | 252,693 | 56,325 | 620; 756 | 502; 755 |
| A dispatcher freezes, with one job a second at each gateway | 40,798 | 5,722 | 202; 255 | 202; **442** |
| A zone's dispatchers do | 35,954 | 11,199 | 362; 420 | **492; 497** |

**What it costs.** A nearly idle gateway finds a fault by its own job, where it used to know beforehand. That job then waits as long as any does under load.
At 97%, 5,852 jobs crossed to another zone, against 2,420, since a gateway hears later that a slot has come free. At 130% both designs made 12,592 proofs a second, of 12,600.

### Wrong guesses

- I expected a pool that one zone's gateways fill to 85% to keep a p99 under 400 ms, and wrote that into the test. The old design takes 612, and so does the new. All 18 gateways count on the same free slots for a round trip between regions. That is not mended.
- Between rare pings, a dispatcher's last height falls behind the gateway's tip, so I presumed that it had followed. An existing test, in which the chain leaps by 100 blocks, then got a proof bound to block 0. Now only one block is presumed for each that the gateway sees, and a leap causes a ping.

### The upgrade

Dispatchers go before gateways. A new dispatcher reads an old gateway's rows as news of the dispatchers that are still old, in `old_pings.rs`.
Three replicas, six dispatchers and six gateways of 0.6.0 in three zones were restarted one at a time, under 300 taps a second from the old program's generator.
All 21,160 taps were paid, the audit was clean, and each gateway lost each dispatcher exactly once. The machine was busy, so the run's times say nothing.

### Provers' heartbeats

The 8 packets a second for each prover are not echoes, of which a dispatcher sends 20 a second in all. They are the heartbeats of its two links, and their acknowledgements.
They grow only with the number of provers, and a link that carries proofs has none. Letting the second link go idle would halve them.
But a dead prover would then count in its cell for 40 s, and dispatchers would share out slots that are gone. I left them.

## Gateways and replicas

A pair had eight connections, and each found a silent loss by itself. The probes already do that for the pair.

| Change | For each pair, packets a second |
|---|---|
| Probes go every 0.7 s while the gateway has no job and no read, is fit, has its blocks on time and adds under 25 ms. A replica that is behind or resting is probed as before | 27 to 4 |
| The connections that wait for a failover are `WarmChannel`s: one call in 5 s, and no quick ping. Opening a stream tries the connection, and replaces it after 1.25 s of silence | About 11 to 1, for each of two |
| A witness's connection is pinged every 6 s. So is any idle connection by its server, which now drops a silent one after 14 s in place of 4 | About 9 to 1 |
| An idle stream of offers reports every 0.4 s while it has no wait and no delay to report | Not counted apart |

The figures before are from the periods, and those after are counted. **A gateway with work probes as often as before**, so under load the first row saves nothing.

I first wanted a connection to be pinged only while it has an open stream. hyper can do that, but our watchdog beneath TLS sees only bytes, and cannot tell a write that is owed an answer from a pong.
My first calm probes became due in the past when a gateway turned busy. That failed 260 of the gateway's tests, which forbid a timer that is already due.

## One tracker of health

`Health` in `crates/core/health` now has the named states `InUse`, `Resting` and `OnTrial`, and the pool's link has lost the state machine that it kept on top. The gateway's replicas and its fitness use the same tracker, with no trial.
The fleet's simulation gave the same waits before and after. It did not shorten the source. What is long in each detector is how it measures a peer: rounds of pings behind jobs, single probes with a height, or the leader's median. Those are still three.
