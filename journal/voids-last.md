# A failure takes no proof from a payment

## The problem

In [rush.toml](../workloads/rush.toml) a pool of 1,000 proofs a second is offered 5,000 payments for 30 s, with deadlines of 8 s, and then 500.
On 0.6.0 payers got 390 to 450 receipts a second late in the rush, and the median wait stayed above 3 s until the run ended.
Each expired payment owes a void. [Voids took every other proof](voids-wait.md) once they were 50 s old, and always went before claims. So 131,000 failures were work for the one stage that was full.

"Never delay a payment" and "`failed` within a minute" cannot both hold there: the voids alone are two minutes of the pool. We kept the first.

## What each change gains

One run each at 0.3 of the size, on five cores of a busy machine, scaled back to a pool of 1,000. The generator was late in all three, so trust the counts more than the times.

| | 0.6.0 | Voids last | That, [early refusals](pool-refuses-early.md) and the new wallet |
|---|---|---|---|
| Receipts a second, in the worst 10 s of the rush | 420 | 911 | 896 |
| Every second's p99 is under 1 s, after the fall | Never | 14 s | 7 s |
| Median wait from 13 s after the fall | 3.3 s | 0.38 s | 0.38 s |
| The rush's claims that never finished | 26% | 0.8% | None |

So the order of the queue is the whole gain in receipts. At full size on a quiet machine, three valid runs each, with both kinds of wallet against the same servers:

| | New wallets | Wallets of 0.6.0 |
|---|---|---|
| Receipts a second, in the worst 10 s | 974, 973, 974 | 975, 974, 975 |
| Every second's p99 is under 1 s, after the fall | 7, 7, 6 s | 6, 7, 6 s |
| p99 from 13 s after the fall | 506 to 509 ms | 514 to 516 ms |
| The rush's 37,900 claims | Done by 103 to 104 s | 1,302 to 1,332 left at 118 s |
| Submissions a second after the fall, at 500 taps | 797 | 3,300 |
| Account reads a second then | 3,610 | 535 |
| Late outcomes | None; 108,000 by the clock | 111,000, by the audit of 0.6.0 |

The two ran side by side, on 16 threads each. [lab/other-wallets](../lab/other-wallets) plays the second column. Both were run before refused voids got turns, and before gateways stopped pinging other zones.

The new wallet's own gain is the claims. A wallet of 0.6.0 keeps a refused void in its chain and builds nothing on it, so its claims wait for all the voids ahead.
The new one makes no void until the pool has room, so its claims go, and take the void along.

## The design

- **The queue.** A void has a turn only while no payment or claim waits. A claim gives its turn to a void that it is built on, or a merchant's bulk claim would be proved again and again above a parent that never is.
- **`is_void`.** The wallet says what the transaction is. A cancel and a new try say `false`, since somebody waits. The guess by shape and deadline is left for wallets that say nothing.
  The mark counts only on a transaction that moves nothing.
- **`pool_is_full`.** An account's answer says that the queue holds over 1 s of work. The wallet reads its account at its deadline anyway, so it hears this before it has signed anything.
  It is a field of its own, because an outage's `defer_ms` may put a void off only once.

## Weighed

| Option | Why not |
|---|---|
| Make no void until a caller asks for the final answer | It would save the reads below. But an app that stays open would never hear `failed`, and the promise is a minute from when the pool has room. A caller who asks in an overload gains nothing either, since the void would find no slot |
| Keep every void queued | Built first: it is the middle column. Each holds a job at the gateway, and a cold phone opens a session to wait for it. At ten times the limit they would fill the gateway's table |
| Let the new wallet send its void and be refused, as the old one is | It needs no new field, and a refusal costs about what a read does. But an outside signer is asked for it, and a void at large for an hour keeps the next payment from hearing `accepted` |
| Send every void of a cancel or a new try as a void too | A user who taps "try again" would wait until the overload and all its voids were over |

## A wrong guess

A refused void first paused for as long as the pool had been busy. A burst of 8,000 would then return in waves. They now get turns, at the pool's whole rate: the last is proved after 47.5 s, where a queue of all took 40.4 s.
We nearly missed it, because the test's harness resent a refused void as a claim.

## What is left

- Waiting wallets read their accounts every 20 to 40 s, which is 3,100 reads a second for 120,000 failures whose apps all stay open. The replicas answer those. On the newest header, which a gateway has itself, the field would cost them nothing.
- A cancel by a wallet of 0.6.0 whose payment the pool no longer has, and its new try, look like voids, and wait for room.
- A failure that is no expiry, such as an overdraft, also waits for room before it is told.
