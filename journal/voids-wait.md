# Voids wait behind payments

This is the design of 0.5.0 and 0.6.0. Its rule of every other proof [made an overload feed itself](voids-last.md), and is gone.

## The problem

A default wallet proves a void for each payment that has expired, so that no other device can pay its key. After an outage that outlasts the give-up time,
all of those come at once. The dispatcher took everything that was not a claim for a payment, so new taps queued behind them.
With the real routers and dispatchers in virtual time, a pool of 400 proofs a second that payments kept half busy got 8,000 voids. The worst second's p99 for payments was 20.4 s.

## What makes it hard

The intent is all that the pool sees, and wallets of 675d7b9a cannot mark it. A void, a cancel and a change of keys all move nothing.
Such a wallet also builds its next payment on its queued void.

## The design

| Case | How it is told apart | Class |
|---|---|---|
| The void of an expired payment | It moves nothing, and has over half an hour to live. Wallets give it an hour | Void |
| A change of keys, or a race that voids no key | It lives only as long as its user waits | Payment |
| A cancel | The dispatcher has the account's payment queued, or let it go in the last 30 to 60 s, with over 2 s to live | Payment |
| A void below a payment | The gateway's router sees both, and lifts the void as it lifts a claim | Payment |

Voids get the slots that payments leave, ahead of claims. "Never delay a tap" and "finish within a minute" conflict once payments fill the pool.
Then voids wait for as long as they can, and take every other proof from the last moment at which that proves them all within 50 s.
They are quoted a longest wait that never fits, so no gateway copies one to a standby or announces a hold for it.

## Results

One run each of [voids.rs](../crates/pool/prover/tests/limping/voids.rs), which is deterministic. "Before" is the same code with the router's mark switched off.

| | Before | After |
|---|---|---|
| Payments' p99 in the worst second | 20.4 s | 0.28 s |
| The last of 8,000 voids | 20.4 s | 40.4 s |

A calm payment takes 0.2 s there. The rest is the wait for a slot that a void holds, since no proof is interrupted.

## A wrong guess

The limit was first ten minutes. The simulation's chains of empty transactions have just that long, were taken for voids, and were not promised. Half an hour is as far from any patience that people choose as from a void's hour.

## Weighed, and not built

- A mark in the wallet's call would be exact, but would miss every wallet that is already installed.
- Treating voids as claims needs no new class. But they would wait behind the outage's claims, with no bound.
- Telling a cancel by its queued rival alone misses a common case: the gateway withdraws a payment that was not promised as soon as its caller has gone.

## Limits

While accepted payments need the whole pool, voids get one proof in 50, and can take over a minute.
A cancel of a key that has no payment at that dispatcher is a void.
