# One budget for a client's copies and retries

## The problem

After all replicas had stopped for 20 s, gateways on busy cores saw sixteen times their usual calls. The client of 675d7b9a had six separate rules that could send a call again, and only one had a limit.

| Rule | Its limit |
|---|---|
| A gateway is silent for about 300 ms: copy every open call | None. In an outage the open calls are 20 s of load |
| A gateway says `UNAVAILABLE` or `BEHIND`: try the next | The number of gateways |
| The client has left a gateway: copy its reads and its overdue payments | None. With no payment completing, one lost call was enough to leave it |
| A live gateway holds a payment too long: copy it | One for ten receipts |
| A phone's further copies of that payment | Waits of 2 s, 8 s and so on |
| A datagram is refused as `OVERLOADED`: open a session | None |

The benchmark's new `calls.csv` showed it directly. At 500 taps a second on starved cores, the busiest second after a 25 s outage sent 21,516 calls for 4,330 that wallets had asked for.

## Options

The rejected ones were rejected by argument, and not built.

| Option | Verdict |
|---|---|
| gRPC's A6 as it is: a fixed bucket, which failures drain and successes fill | No fixed size suits both a phone and a back end, whose failed gateway holds thousands of calls. And nothing succeeds in an outage, so a gateway that died then could never be left |
| A share of the open calls | The open calls are exactly what an outage inflates |
| **A debt, which each new call lowers by a tenth, with a limit of three quarters of the last second's calls** | Chosen. A failed gateway holds under half a second of calls when it is noticed, and 1 + 0.1 + 0.75 is below 2 |

Four details keep one gateway's failure cheap.

- **A try that wins is refunded**, if the first was refused, silent or on a gateway that the client has left. So calls leave as fast as the others answer.
- **Copies for speed get half the limit**, as A6's hedges do. Otherwise an outage's overdue payments would leave nothing for a real failure.
- **A retry goes first to a gateway that has not refused lately.** With a fixed order, a phone whose first three gateways refuse would never have reached a fourth.
- **A refusal that cannot be retried tells its caller to wait a second.** The wallet's own retry is a new call, which nothing else in the client could slow.

A phone starts with two tries. Each cold phone has a new budget, so that number is the bound on what a crowd of them can add.

## What we got wrong

**Free moves.** A long wait earns no refund, so at first every call could leave free of charge once its gateway had been late for a second.
At the full peak, on a host with busy neighbours, the clients then sent 403,000 calls for 94,000 in one second, half a minute into an outage. We infer that a gateway had stood still that long. Such moves are now paced at half the limit each second.

**We counted calls, and the gateways ran out of connections.** In the same run, from about 35 s into the outage, the clients began 14,000 to 18,000 handshakes a second, and sent only 7,000 of 349,000 calls.
A thousand cold phones a second each kept a session while they waited, and each gateway could open 20,000 files. A refused session failed every call of that link, datagrams included, and the wallets asked again.
Three changes followed.

- A read that a gateway holds for a shared delay stays on its datagram, and probes once a second. It had opened a session after six probes.
- A refused session no longer ends the datagrams that the gateway has acknowledged.
- For 30 s after such a refusal, a phone waits for outcomes by datagram. It does not do so always, since a surge's waiters would fill the 32,768 places that new payments need.

We also meant to charge for repeating a lost packet. A phone in debt would then open a session instead, which costs a gateway far more than the repeat.

## The unsealed wait

A sealed refusal costs a gateway half of what serving does, so a full door answers unopened with a new kind of packet. Wallets of 675d7b9a would take that for silence, the dearest answer of all.
So a phone says in the top bit of `copy` that it knows the kind, which older gateways merely echo. The packet is not authenticated, so a call obeys only three, of up to a second each.

## Each rule alone

From [the tests](../crates/net/client/tests/links/budget.rs), against scripted gateways.

| Case | Before, by its rules | Now |
|---|---|---|
| All of 18 gateways refuse a phone's call | 18 calls | 3 |
| All of 6 refuse a back end's 5,000 calls | 30,000 | Under 6,250 |
| A gateway with 2,000 waiting calls is late for 0.5 s | 2,000 copies | Under 200 |
| A read waits out 8 s of an outage | 2 calls, a handshake and about 30 pings | 1 call and about 8 probes |

The same budget with the old gateways, after a 12 s outage at the full peak, took the busiest second from 3.39 to 2.84 times the calm calls, in one invalid run each.
Most of what remained was asked for by the wallets themselves. [The outage runs](outage-runs.md) have the whole system.
