# The reads that an outage has kept

**This change is unmeasured at full size.** The figures in the first table are from one gateway's machine in virtual time.

## The problem

After [a 45 s outage at the full peak](outage-runs.md), 225,000 to 301,000 wallets learnt late that their try had expired, and calls reached five times their calm rate.
Each of those wallets needs one account read. We inferred that the cause was the limit of 49,000 reads that could wait out an outage at a gateway.

## What the test showed

[expiries.rs](../crates/gateway/machine/tests/rules/expiries.rs) gives one gateway half of that load. 125,000 payers give up and then read with a wallet's pauses, beside 15,000 other reads a second that are not repeated.
A replica is 10 ms away. A read takes 10 µs of the gateway, which is our estimate for a quiet machine, or 20 or 30 µs for a full one. Each cell has those three cases.

| Design | Payers refused after the outage, thousands | The last payer is told, s from the replicas' return | A new read's longest wait, s |
|---|---|---|---|
| 49,000 are kept, and the rest come again | 86; 118; 137 | 2.9; 4.8; 7.0 | 1.45; 2.15; 2.65 |
| **All are kept, as below** | 0; 0; 0 | 2.55; 4.4; 7.4 | 0.05; 0.05; 0.1 |
| The same, but payers do not go first | 0; 0; 50 | 3.95; 7.8; 10.6 | 0.05; 0.05; 0.75 |
| The same, but a read's 8 s do not start anew | 11; 13; 17 | 2.5; 4.3; 7.05 | 0.05; 0.15; 0.95 |

The test looks every 0.05 s. It does not count about 2,700 payers whose 8 s had run out just before the end, and whose refusals were still being held. The most reads in flight fell from 6,554 to between 2,389 and 3,139.

**So the limit explains the refusals, but little of the lateness.** In the model the time is set by the reads that a gateway can relay beside the new ones. At a third of the speed, no row meets 5 s and the old design is a little quicker.
The model charges the way to the replicas nothing for a refusal or a repeated call, and it has no receipts, claims or taps after the outage. A real run may therefore gain more, or less.

## The design

- A read that comes while no replica serves is **kept** in lines of its own. New reads never queue behind those. The general 512 MiB for waiting reads is the only bound, and the list of callers who were owed a refusal is deleted.
- **Payers go first.** The gateway notes each account whose transaction it is sent or asked about in the outage. Half of the kept reads in the test are other people's.
  For 30 to 60 s afterwards, such an account's read takes the lane of outcomes, so a payer who was between two calls is not shed with a pause of up to 10 s.
- **A payer's kept read waits up to 3 s for the first block.** A replica can serve before that block, and an answer at the old tip would make the wallet ask again 2 s later.
- **Each read's 8 s start anew** when replicas return.
- For the first second, about 200 small kept reads are in flight, and then 1,600. New reads have 1,600 of their own until none is kept.

[The limit was made](bugs/record-1-outcomes-come-late-after-an-outage.md) because new reads waited behind 680,000 old ones, whose answers then came in a flood. Separate lines and windows meet both troubles without refusing anyone.

## On real processes, at 3% of the load

We ran `outage.toml --scale 0.03` with one outage of 45 s, in a debug build on six cores. That is far below the old limit, so it shows only that nothing broke.
Each row is one run, and **invalid**, since the generator was late in one or two seconds. Both audits were clean, with no late outcome. The runs ended before the last voids were due.

| | "Expired": p50; p99, ms | New taps' p99, ms | The busiest second's calls against calm |
|---|---|---|---|
| Before | 292; 2,004 | 515 | 9.0 |
| 2f4d1e70 | 217; 2,032 | 539 | 10.8 |

Two more runs logged every call at the gateways, and found sources of calls that this change does not touch.

- **The client copies waiting reads to the other gateway just as blocks resume.** After 30 s of outage, with 3,600 expired payments, about 3,000 account reads came again at the other gateway within 0.6 s, in both directions.
  One answer was enough for each of the ten wallets whose traces we read. We suspect `follow_payments` in [delivery.rs](../crates/net/client/src/machine/delivery.rs), once the rush has made the client leave a gateway, but a late link would look the same.
  Such a copy counts as a new read, so it passes the kept ones, and a copy that wins is refunded. **This change may therefore make that worse.** It is the next thing to mend.
- **The backlog's own claims and mailbox reads** made about 7,000 calls in one second, where calm has 1,500.
- **Not every refusal is of a read.** From the second second on, the gateways refused no read, but for three more they told 500 to 1,100 transactions a second `POOL_FULL` with `is_queued`. The benchmark counts those too, and each brings a `GetOutcome`.

## What we did not choose

- **Holding a read for the whole outage.** It still ends after 8 s, and its wallet asks again. A wallet repeats an unanswered call after 14 s anyway, and a datagram's caller is forgotten after 15 s. Reads that nobody repeats would pile up to 1.35 million in 45 s.
- **Answering from the gateway's own accounts.** A wallet believes only an account proof, and the gateway holds no tree.

## Wrong guesses

- We first narrowed new reads too in the first second, as before. They then waited up to 0.4 s for no reason, since they come at their calm rate.
- Putting payers first seemed to gain nothing. The test's payers called only once, so those of the 0.4 s before the gateway had noticed the outage went unnoted, and came last. Real wallets are back within seconds, and so are the test's now.

## Costs, and what is left

- Other people's kept reads are answered, where most were refused. In the test that is 120,000 more reads, after the payers'. At a third of the speed, 101,000 of them still run out of time.
- A payer who reads at another gateway than it paid at waits among the others.
- A gateway that is judged slow during the rush still sends all its waiting reads away.
- Run `outage.toml` with the load on another machine. If "expired" is still late, measure what a relayed read costs, since 5 s needs about 45,000 a second from each of two gateways.
