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
