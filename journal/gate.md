# One gate at the door

## The problem

Three rounds of [windows](shedding.md), [lanes](gateway-lanes.md) and [lines before the lanes](refusals.md) had not cured a full gateway. The real queues were in its sockets, where the lanes saw nothing.
[At 100,000 taps a second](stairs-with-watches.md#what-gave-way-at-100000) the gateways also shed a load that their cores and the pool had room for, and each shed payment then started a watch of 30 s.

### Why the window refused a load that fitted

This is read from the code and the run's figures, and was not replayed at that size. `admission.rs` excused a way of up to 500 ms only while it had no window, and only while that way did not grow by 50 ms in six ticks.
Once it had a window, it excused only the distance that it had seen with under 320 jobs in flight, and steered the rest to 100 ms. The ledger's way grows with its load, from 210 to 420 ms in that run, and growth is what opened the window.
Each gateway then narrowed its window against a delay that its own jobs hardly moved. The window could only end when it was twice what was in use, and the retries kept it full.

## The design

`gate/` is asked by every door about every call, before its intent is hashed. It has two meters, one for the gateway's cores and one for the stages behind it. Each is absent until a queue stands.

| Choice | Chosen | Why not the other |
|---|---|---|
| A window of jobs, or a rate | A rate, shared by the books of a fair queue that holds no calls | A window opens a quarter at once with each block, so whoever comes just then gets in, whatever its kind. That needs a waiting room |
| Strict priority, or shares | Shares | A flood of reads would starve claims for good |
| A level by a hash of the account, as in DAGOR | No | One sender with many accounts would displace everybody |
| A thread that never rests as the sign of short cores | No: the shortest wait of each tick | Batching makes a thread busy long before it is full, and noisy hosts stall for 30 to 70 ms |
| A pause by how long the overload has lasted | No: by how many were refused, over the rate of their kind | A long, slight overload needs only short pauses |
| A shed payer's watch, to answer its questions | Deleted | It was stairs-1. `POOL_FULL` has wallets ask nothing, and a question that is let in costs one read |

These were reasoned, and not raced. `reads/window.rs`, `reads/pace.rs` and `backlog.rs` stay. They pace reads that were let in towards the replicas, and through an outage, and the gate does neither.

## What each step gave

In the simulation, at a scale of 25, with deadlines of 8 s. One seed each, and the limits are given, not measured. The phones' client changed between the first two rows too.

Gateways' cores, four phones in five cold, four times a limit of 750:

| Version | New wallets: paid in the worst 10 s; after the fall | Those of 0.6.0 |
|---|---|---|
| The meters. A socket that is 300 ms behind is read empty with no answer | 62%; a fifth of the taps, with 9,000 dials a second | 60%; a fifth |
| Handshakes have a share, datagrams are refused unopened, a refusal is kept for its repeat, and phones are patient | 147%; all, p99 2.6 s | 61%; a fifth, with 40,000 packets a second |
| **A socket that is behind is made small**, in place of being read empty | 175%; 92%, and 9,000 packets a second dropped | 81%; 92% |
| Its drops count as a queue | 157%; all, p99 1.9 s | 76%; 92 to 99% |
| New payments are spared the cut that others caused, and each kind has its own pauses | 149%; calm after 6 s | 76%; calm after 18 s |

Over 100% means that claims and reads waited. Calm is not steady: with a slower rise of the rate and no other change, neither of the last two was ever calm. A second there has 15 taps, so one lost packet is its p99.

## Wrong guesses

- **We read a stale socket empty, since reading is cheap.** At 4 µs a packet, 30,000 stuck phones took four fifths of the cores that way, and none was told to wait. What the kernel drops costs nothing, and each request that is still opened sends one phone away for 30 s.
- **A small socket hid its own queue.** It never has a long wait, so the gate let claims in while the door dropped two packets in three.
- **Any drop kept the socket small,** and a small socket drops in any burst. Now only one drop in five arrivals does.
- **We took what the table was given for what it carried.** At four times the limit the first estimate was 3.5 times too high, and the queue took 15 s to drain. It is now divided by the queue's growth.
- **The best recent rate was taken for a stage's capacity.** It is the top of the noise. With dispatchers as the narrow stage, the mean while a queue stands, and the jobs under way in place of a stale ping, raised payers from 126 to 148%.
- **Claims kept the queue that only payments deserve.** With narrow replicas new taps' p99 stayed over 1 s for 16 s after the fall. While no payment is refused, the queue is now steered to a tenth.
- **That shrank the rate to nothing behind a long way,** which no cut shortens. A delay that stays the same for 2 s, while less gets in than leaves, is now taken for distance.
- **A table with one place for each key** forgot so many of an outage's 125,000 payers that the last was told after 7.9 s, where 5 are allowed. It now has 16 places for each.

## Prices

The simulation's door had one price for every datagram and one for every call, since nothing was refused early. They are now split, so that a served call costs about what it did.
**The split is a guess** from the kernel's 2.7 and 4.7 µs, from the 8 µs of an opening, and from 1.3 µs for a refusal in a prototype. It was not fitted, and it flatters the gate if refusals are dearer.

| Work | Before, µs | Now |
|---|---|---|
| A datagram | 27 | 4 to read, 16 to open and seal, 5 for each packet sent |
| A call on a session that is refused | 5.5 | 2 |
| The same, served as a read; as a transaction | 18; 34 | 18; 34 |
| A ping | 5.5 | 29, as measured |

The gate's own weights follow those: a read of 18 µs is 1, a transaction with its proof and receipt 3, a datagram 1 more, and a handshake 8.

## On processes

[gate-rows.py](gate-rows.py) plays one row: two gateways share 12% or 25% of one core beside a real-time loop, and the overload lasts 20 s, with deadlines of 8 s. Eight rows ran at once on 32 quiet threads.
**No run is valid**: the generator was 30 to 500 ms late at its worst, and no audit was read. The limits are rough. Two ramps of each program at 12% gave 261 and 261 before, and 364 and 261 with the gate. With four phones in five cold, they gave 134 and 134, and 196 and 134.
The gate's rows use the higher, and those at 25% use a guess of 2.2 times that. So compare the rates as well as the shares.

Payments a second in the worst 10 s, and the time until every second's p99 is under 1 s:

| Core | Cold | Offered | 9c9b04e0, at its own lower limit | A floor of 1,000 | A floor of 100, and a probe of the other threads | **A floor in proportion** |
|---|---|---|---|---|---|---|
| 12% | 0.1 | 2 × 364 | 449; 5 s | 450, 582; 3 and 6 s | 62; never | Not run |
| 12% | 0.1 | 4 × 364 | 229; never | 99, 740; never, 7 s | 87; never | 262, 338 (72, 93%); 6 s, 6 s |
| 12% | 0.1 | 10 × 364 | 52; never | 0, 2; never | 0; never | Not run |
| 12% | 0.8 | 2 × 196 | 100; never | 148, 227; never | 36; never | 113, 201 (58, 103%); 7 s, 15 s |
| 12% | 0.8 | 4 × 196 | 119; never | 7, 160; never | 35; never | Not run |
| 12% | 0.8 | 10 × 196 | 260; never | 9, 5; never | 41; never | Not run |
| 25% | 0.1 | 4 × 800 | | | | 1,156, 1,743 (144, 218%); 7 s, 4 s |
| 25% | 0.8 | 4 × 430 | | | | 374, 405 (87, 94%); 8 s, 6 s |

The floor of 100 was built without link-time optimisation. Watches peaked at 58,809 before at ten times the limit, and at 19,084 with the gate.

**The simulation had shown none of the collapses with the floor of 1,000.** A unit of work took these starved gateways about three times its price, so the floor of 1,000 units a second was all that they could carry. They admitted 350 payments a second, paid none, and called themselves unfit.
**The opposite was as bad.** Refusals and a shared core keep a queue up that no cut shortens, so the rate sat on its floor. The floor is now three quarters of the refusals' work, or two fifths of what the gateway has carried with no queue.
The probe of the other threads went in and out with the floor of 100, so its own effect is not known.

Other settings, one run of the last column's four rows each:

| Setting | Paid, in the order above | Rows that were never calm |
|---|---|---|
| A long wait is 90 ms | 113%, 110%, 267%, 106% | One, and two took 12 and 14 s |
| 150 ms, which hides a small socket's drops | 81%, 101%, 156%, **0%** | One |
| 90 ms, and the rate falls half as fast | 127%, 121%, 261%, 107% | One |
| Floors of 1.5 and 0.6 | 127%, 124%, 300%, 166% | Two |
| 90 ms, floors of 0.4 and 0.25 | 74%, 71%, 215%, 67% | Two |
| 150 ms, a floor of 1.5 | 130%, 75%, 244%, 10% | Three |

More patience pays more and recovers less. Only the chosen setting was calm again in every row. With 12% of a core it also refused some taps in one run's first 3 s, at half the limit.

## What is not met

- **90% and calm in 5 s** held together in one run of eight. Ten times the limit, wallets of 0.6.0 and deadlines of 120 s were not measured on processes with the last version.
  With the floor of 1,000 and the wallets of 9c9b04e0, four times the limit paid 89 and 99% with a tenth cold, and 1 and 8% with four fifths.
- **In the simulation,** before the floors changed: narrow replicas' cores held at two and four times (123 and 116%), and dispatchers at twice (159%). Gateways' cores paid 133 to 184%, and 67 to 90% with old wallets, but most rows were never calm.
  Replicas' links paid 87% and gateways' packets 100% at twice the limit, and neither was calm. A gateway does not see its own link.
- **Dispatchers at four times** carried about half of their rate for seconds on end, while their delay grew with next to nothing let in. It looks like record-9, and was not traced.
- **The known issues' scripts** ran once, with the floor of 1,000. crush-4 did not show. accept-1, pings-1 and crush-3 did, and region-3's could not start.
- **The gate cannot take back what it let in before it closed** (gate-1), where the lanes could put payments ahead of it. Half a second of a flood is seconds of queue, and the cut that drains it refuses other kinds too.
  Three of the lanes' tests fail for that in virtual time, and are kept as they were in substance, expected to fail. In two, the floor that follows the refusals is also above what the cores carry, since refusals cost that model nothing.
  Doors with cores of their own could do the same to a real table. Holding the estimate still while the queue drains changed next to nothing.
- **What an overload leaves behind drains slowly on starved cores** (gate-2). With the floor of 100, 80 s after a rush two gateways on 30% of a core still refused 1,500 to 2,500 calls a second, and 5,367 of 34,503 expired payers had not been told. 0.6.0 had cleared those. It was not run again with the last floor.
- **A question about a refused payment costs a replica one read,** where the gateway answered from a watch. Only the gateway's own cores bound those.
- **After an outage, outcomes have 7% of short cores,** where the lanes gave them 60%. Reads that the outage has kept were let in already, and still go first.
