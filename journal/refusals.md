# Why a full gateway stayed full

## The problem

Two gateways on a quarter of a core were offered 4,500 taps a second for 18 s, and then 550. Of the taps made 10 to 24 s after the fall, most had no receipt within 5 s, and the run ended with
60,000 calls in the lanes ([crush-4](bugs/crush-4-refusals-crowd-out-payments-at-a-full-gateway.md)). The lanes were meant to prevent just that: new payments have six turns in eight, and those that were shed before have one.

The metrics showed that the lanes did not get the chance. Long after the fall, 2,000 to 3,800 calls a second entered the lane of new payments, where 550 were new.

## The causes

1. **A shed payment came back under another name.** A first attempt has a deadline of 5 s, and the wallet then builds it anew. The gateway knew shed payments by their ids, so each counted as new again.
2. **One queue stood before the lanes.** It held up to 128,000 calls in the order in which they came. With a queue for each kind, a build that counted them showed 50,000 questions about outcomes waiting there.
3. **Clients sent each full gateway the other's payments.** A payment with no answer for 1.1 s was copied, and a slower gateway was left. The other one had shed none of them, so there they were new too. Clients sent 2,000 to 5,000 calls a second more than their wallets asked.

## What was tried

Each row is one run of the case. The machine's other cores were overloaded, and the gateways' speed changed up to twofold between runs, so trust only the large differences.

| Version | Taps late, 10 to 24 s after the fall | Calls in the lanes 29 s after it |
|---|---|---|
| 9177c209 | 87%; 61% | 64,000; 49,000 |
| A queue for each kind before the lanes | 63% | 48,000 |
| That, half as much sorting in a round, and pauses of up to 10 s for payers' reads | 69% | 59,000 |
| That, transactions first, and pauses of up to 30 s for payments and reads | 33% | 34,000 |
| The same with the usual sorting | 72% | 70,000 |
| Transactions first, longer pauses only for payers' reads, and shed payments known by account, nonce and payee | 25% | 1,300 |
| That, and no copies or moves to a full gateway | 5% | 1,000 |
| **The same with the old pauses** | 19%; 9% | 1,900 or fewer |

Only knowing a rebuilt payment made the gateways recover within the run. The queues were not tried without it afterwards, so their own gain is not known.
The longer pauses were left out. With the other changes the lanes stayed too short for them to apply.

`twice-the-limit.toml` had no valid run. At a quarter of its load, with both gateways on one core, commits fell from 8,000 a second to 4,000 late in the overload. All was calm 4.9 s after the fall, and 9 outcomes came late, but so did the generator.

## Not built

| Option | Why not |
|---|---|
| Know a shed payment by account and nonce alone | A wallet's next payment often has the same nonce, and would wait among the retries |
| A back end's client refuses for a full gateway | It does nothing for phones, and it would also hold back a resend whose copy has committed |
| Refuse payments at the door, undecoded | The profile is flat: hashing and decoding are under a tenth of the gateway's time |

## What it costs

Each payment's call takes one more small hash, and each batch of calls is split by kind. The queues before the lanes can hold three times as many calls.
Somebody who knows a payer's account, nonce and payee can put that payment among the retries during an overload, by having a forgery of it shed first.
A payment that one gateway holds up is not copied while all the others shed. A gateway that fails or falls silent is left as before.
