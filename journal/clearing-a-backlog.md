# Clearing an outage's backlog in order of urgency

## The problem

[After claims were deferred](deferred-claims.md), a 45 s outage at the peak still missed three targets. New taps were calm after 10.8 s and not 5, calls were 2.6 times calm and not 2, and 36,187 outcomes came late.
Earlier work had inferred the causes from the generator's counts. This time a build logged each gateway's lanes, lines of reads and refusals twice a second.

Every run here is `outage.toml` at full size, cut to about 70 s, with one outage from second 8 to 53. The cluster and the load shared one virtual AMD EPYC with 32 hardware threads.
**All are invalid,** since the generator was late in 3 to 9 seconds, and every audit fails, on late outcomes alone.

This is one of the two gateways before the change, in thousands. The waiting reads are those that the outage had kept.

| Seconds after its first block | Jobs | Payers' reads waiting | Others' reads waiting | In the lane of outcomes | Reads shed in that half second |
|---|---|---|---|---|---|
| 0 | 138 | 125 | 108 | 3 | 0 |
| 1.2 | 0.1 | 121 | 108 | 5 | 8 |
| 2.2 | 1 | 81 | 108 | 25 | 30 |
| 3.2 | 3 | 9 | 108 | 34 | 24 |
| 4.3 | 2 | 0 | 24 | 14 | 12 |
| 5.3 | 6 | 0 | 0 | 0 | 0.6 |

- The table spends the first 1.2 s on the outage's jobs, and serves almost no call. In the slowest run that took 2.8 s.
- The lane of outcomes then queues for about 2 s. A call there costs an eighth of a job, and it had only two turns for each.
- Bystanders' old reads take the next 1.5 s at full speed, while new calls are shed.
- Each gateway refused about 170,000 calls as full. Shed reads of mailboxes came back after the deferral's 8 s, and their claims made a second rush.

## The changes

| | Change |
|---|---|
| A | While the backlog is cleared, reads wait up to 8 s in their lane. Clearing, and so the deferral, goes on while calls queue or are shed. Bystanders' kept reads get a narrow window while new calls wait. A payer's read that comes between the replicas' return and their first block waits for that block |
| B | The payers' kept reads get a wider window |
| C | Payments wait up to 2 s too (2f17fca9, removed by 729ac5c7) |
| D | The lane of outcomes gets 16 more calls for each job |
| E | A payer's `GetTransactions` takes the lane of outcomes, and a line of its own to the replicas |

The first trials were one run each, of one program with switches. The parts of A were not timed alone. In the rows with B or C, the payers' window was also open in full from the first second.

| | The host withheld, CPU s | Calm after, s | p99 of taps 5 to 15 s after, ms | Calls against calm | "Expired": p50; p99, s | Late |
|---|---|---|---|---|---|---|
| Before | 23 | 8.7 | 1,719 | 2.46 | 4.0; 6.3 | 75,827 |
| A | 2 | 5.8 | 548 | 2.37 | 3.0; 4.7 | 5,474 |
| A, and B at twice the window | 1 | 3.9 | 523 | 2.25 | 2.3; 3.9 | 3,972 |
| A and C | 5 | 5.8 | 1,131 | 2.28 | 3.0; 4.7 | 4,410 |
| Before, with the servers at a higher priority than the load | 10 | 6.0 | 600 | 2.54 | 3.1; 5.2 | 8,769 |
| A and C, likewise | 1 | 4.9 | 522 | 2.29 | 2.5; 4.3 | 2,533 |

C ends nearly all refusals, but new taps then queue behind older ones, so we dropped it. For B we took 1.5 times the window, which keeps the reads in flight under the 4,000 that a test allows.

Then b7c797c2, which is A, B and D, ran in turn with the program before it. Both had the extra logging.

| Three runs each | Target | Before | A, B and D |
|---|---|---|---|
| The host withheld, CPU s | | 2; 1; 2 | 16; 2; 1 |
| Calm after, s | 5 | 9.1; 4.9; 4.8 | 5.9; 5.8; 4.9 |
| p99 of taps 5 to 15 s after, ms | 1,000 | 978; 563; 619 | 631; 539; 528 |
| Calls against calm | 2 | 2.66; 2.43; 2.51 | 2.29; 2.37; 2.36 |
| Calls refused as full in 10 s, thousands | | 393; 314; 354 | 94; 82; 68 |
| "Expired": p99, s | | 5.8; 4.0; 4.5 | 3.9; 3.4; 3.4 |
| "Expired": the latest, s | 5 | 12.9; 8.3; 9.6 | 7.9; 7.2; 6.5 |
| Late outcomes | 0 | 20,139; 2,825; 3,364 | 7,011; 4,317; 3,605 |

**The first trials had flattered the change.** Their baseline met a busier host, and in its good runs the old program is as soon calm, and has fewer late outcomes. What the change surely gains is a quarter of the refusals, earlier expiries, and no second rush.

## The outcomes that stayed late

**We built D on a wrong guess.** Most late outcomes were of payments that had committed, and we supposed that their `GetOutcome` was stuck in its lane. D emptied that lane, and they stayed.

Their rows in `unresolved.csv` showed why. Most of those that we sampled were tapped 18 to 20 s before the outage's end, so their wallets gave up in the very second in which they committed.
Such a wallet drops its call, reads its account, sees a later nonce, and asks `GetTransactions` which transaction took it. That call waited in the lane of reads, and then behind up to 48,000 reads of mailboxes. Holding the reads had made that worse. Hence E (5df9f99c).
That account comes from the rows' times and the wallet's code. A test in virtual time shows that the call now passes both queues, but **E has not been timed alone at full size.**

## Cold phones at a starved gateway

We tried to show E's gain at 12% of the load, in a debug build, with both gateways and three busy loops on one core. It had none there: 164 and 90 outcomes were late before it, and 99, 101, 203 and 208 with it.
With no busy loops, one run before it had none. The rows that we read were all of cold phones that had given up, about 10 s late, so this is another cause.

`GetTransactions` needs a session, and a gateway that is [short of cores](short-of-cores.md) rests after each connection that it accepts. `ss` showed 1,900 in its queue, of which about 100 left each second.
Only about 200 were still open. The others had been given up, and each still cost a whole rest. **This is not mended.** The loop in `listener.rs` should drop a closed connection without resting.

## What is left

- **Calls stay above twice calm.** The outage itself brings 91,000 a second against 53,000, as each payer's read comes again every 8 or 9 s. About 20,000 more submissions come with the first blocks. We suppose that they are second payments whose parents have expired, but have not traced them.
- The table's first 1.2 s are a quarter of the 5 s, and all on one thread. More gateways would divide them.
- Between 100 and 400 expiries were late in each run of b7c797c2. We have not traced them.
- 27e21e2c was not run beside these. Its best run, with later changes to the client, had 15,144 late outcomes and 2.93 times the calls.

## With every change

16a0cbe7 played the whole of `outage.toml` [three times](final-timings.md#outages), on a busy host. After the longer outage it was calm in 16.7, 6.7 and 6.7 s, and 108,949, 268 and 2 outcomes were late.
All three runs are invalid. The two better ones have far fewer late outcomes than the thousands above, but the schedule and the machine differ.
