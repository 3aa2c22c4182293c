# When all provers return at once

[The independent check](independent-check-4.md) paused 990 provers for 10 s under 5,400 transactions/s. Phones then waited up to 10.6 s for a
receipt, and a gateway held a wallet for 18 s, where 5 s is promised. After every gateway was killed, two wallets were held for about 6 s.
Both had the same causes.

## What the backlog allows

The pause leaves 27,500 payments and 5,500 claims in the queues. Payments go first and in order, so the longest wait is the payments'
backlog over the pool's rate, and then about a second to commit. No other order does better, as every waiting wallet has the same 5 s.

| Pool | Rate | Backlog over rate |
|---|---|---|
| The check's 3,960 slots | 19,800/s | 1.4 s |
| What its machines of 2 cores could carry, estimated from their load in calm | About 11,000/s | 2.5 s |
| The same, if every job is also checked | About 5,500/s | 5 s |
| Any pool that payments alone keep 70% or 85% busy | | 7 or 8.5 s |

So the check could pass, if the pool did little but prove. A pool with 15 to 30% to spare cannot, after a pause of over about 5 s.

## What we found

We read the check's samples and calls, and repeated the fault on one machine with the pool pinned to few cores.

| Cause | How we knew | Change |
|---|---|---|
| **A busy link wrote nothing.** Each message taken from its outbox cost a unit of Tokio's budget of 128, and the write then found none left. That went on until 128 KB had gathered | Gateways lost dispatchers as "silent" that were proving thousands a second. A test with 1,000 waiting messages wrote 0 bytes in a turn | A link's turn is bounded by its bytes alone |
| **2,970 handshakes, one in each round of a busy thread.** Most timed out and began again | One dispatcher went from 352 to 474 connections in 8 s, and refused 1,192 | It keeps a silent prover's link for 2 minutes, and takes only its jobs away. It makes 32 nodes' handshakes in a round |
| **Whole queues moved.** The first dispatcher to get a prover was sent the others' jobs. Later each gateway recalled as many jobs as there were free slots, at every report | Queues of 10,000 vanished at one dispatcher and showed at another | A long queue waits 1 s for provers. A gateway recalls its share of the free slots, once in two round trips |
| **Saturated dispatchers were left by turns.** Each was compared with another's quickest answer | 27 departures in one run. Up to a third of proofs were wasted | The standard is the other's third worst of 16. Under a backlog, and for 4 s after one is left, each has 0.5 s more |
| **Every queued job was checked.** With timer proofs that costs as much as its proof | Gateways counted nearly the whole backlog as checked within 2 s | A backlog's checks keep to a small window, and are skipped if it takes under 4 s |
| **The door stayed shut.** The pool's delay began the shedding, and the pool's queue then filled the window past the door | Phones were refused `OVERLOADED` for 15 s, with pauses of up to 8.7 s | The delay is ignored after an outage. Phones' payments get one place for every two jobs that are stored |
| **Slow provers' jobs were proved twice**, on machines that had no time for it | After a restart of all gateways, 35% of one dispatcher's proofs were wasted, for seconds on end | While jobs queue and over 2% are wasted, leases grow, up to fourfold |

Three smaller changes go with these. A returning prover is told which of its tasks are void, so that its first round is not spent on dead
references. Dispatchers call no provers over for 0.5 s after the first returns. After an outage a new job takes another queue if that is 0.6 s shorter.

## Results

The check's client and load ran on 16 cores, with the pool's three machines pinned. Other work kept the host's other 16 cores busy, by very
different amounts, and **each figure is one run**. The figure is the longest that any of 12 wallets went without a receipt.

| Fault | Cores for the pool | d92b42f | After |
|---|---|---|---|
| All provers paused for 10 s | 3 | 6.7 s and 9.3 s | 3.9, 3.0, 3.5 and 3.9 s, on four successive versions. The last is the final one |
| The same | 2 | 12.8 s | 6.0 s, before leases could grow. That pool proves about 6,500 a second, so its backlog alone takes 4.2 s |
| All gateways killed for 6.5 s | 2 | 6.3 s | 4.4 s, and 2.7 s once leases could grow |
| All dispatchers paused for 10 s | 3 | Not run | 5.1 s, before leases could grow |
| All provers killed, and restarted after 10 s | 3 | Not run | **5.4 s and 6.3 s** |
| All replicas killed, and restarted after 10 s | 3 | Not run | 3.9 s from their start |

After the pause, `tally bench` counted 27 unresolved payments and 12% waste on d92b42f. Two later runs had none unresolved, and 0.3% and 1.2% waste.
In the check's record, phones had been told to stay away for up to 8.7 s, and we take it that their first copies committed meanwhile.
On separate machines, c68748c passed the client's checks of both faults, in one trial on three networks.

In virtual time, in `tests/limping/returns.rs`. The old code was spared its handshakes there:

| Case | d92b42f | Now |
|---|---|---|
| Machines that carry twice the load, and a pause of 10 s | Some payments are unproved 27 s later | 4.2 s; 262 jobs move |
| A pool that is 70% busy, and a pause of 5 s. The floor is 3.7 s | 6.7 s; 37,756 jobs move | 4.1 s; 860 move |
| The same at 85%. The floor is 4.45 s | Not run | 4.7 s |
| Three dispatchers that are all late by turns | 6 departures | 0 |
| Half of a full pool is five times slower | 2,000 jobs/s; 13% wasted | 2,379 jobs/s; 0.9% |

## Two more, from that trial

Both were found at 17,000 transactions/s. Each has a virtual-time test that failed before, and **neither fix was measured on machines that showed the fault**.

- **One of three provers' machines got a slow link, and proofs fell from 17,500 to about 4,000 a second.** Dispatchers measured their provers' delay on 16 in a row,
  which shared a machine, and asked late ones more often. Gateways took that delay for a queue, and shrank their windows. The sample is now spread over all provers.
- **Shedding went on for up to a minute after all replicas lost power.** Each gateway had about 500,000 reads waiting, and stopped shedding when those were gone.
  Their window widened after 8 s, and payments then waited behind them. 464bedf kept it narrow while payments were shed. The next run was [much worse](independent-check-5.md#changed-afterwards-and-not-checked-again), and we reverted that.

## Wrong guesses, and what is left

- The check guessed that the redials were the cause. Our first version kept the links, limited the moves and paced the checks, and still held a wallet for 19 s.
  Its 36 "silent" links led to Tokio's budget.
- A recall that was renewed with each answered ping still moved 1,700 jobs into a few free slots. In virtual time the pool then collapsed, 13 s after it had seemed to recover.
- With one machine that carries only about 1.45 times its load, virtual time gave 5.4 s. That was before new jobs could take another queue. The test's slowest carries 1.75 times.
- Provers that are *restarted* together still make all their handshakes, which takes about 2 s of one core for each 990. Putting off the two links that each keeps in reserve
  would help only if it were by over 5 s, and a silent dispatcher's provers could not be called away meanwhile. We did not build it.
- A gateway that has been left with most of the wallets sheds them while others have room, as `OVERLOADED` sends nobody elsewhere.
- For up to 40 s of a rush, a dispatcher that is under 0.5 s late is kept.
