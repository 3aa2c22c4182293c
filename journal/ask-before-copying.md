# A phone asks before it copies a late payment

## The problem

In [the country's spike](country-with-a-gate.md) the ledger was slow, and clients copied payments that live gateways held. 28,000 copies a second were proved and then rejected.
We wanted no second proof for a delay that all gateways share, and no longer wait at a gateway that is dead or slow by itself.

| Source of copies, by reading | Now |
|---|---|
| A payment was copied after 1.1 s whatever the delay, since a well gateway says `accepted` by then. One whose job waits for the ledger does not | Gone |
| A phone went by its own gateway's `shared_delay`, as of its last packet | It asks another, just before it would copy |
| A back end compared a gateway with the quickest of all the others. Among 54 one is always quick, and the copy did not go there | It goes by their median, once that is over 0.49 s |
| A gateway stalls for longer than a steady phone's margin, or a packet is lost | **Stays.** It looks just like a dead gateway |
| A gateway that turns unfit gives its jobs back | Stays |
| The wallet sends `Prove` again after `pending`, or after 14 s with no answer | Stays. It goes to the same gateway, where copies share a job |

## The rule

A payment that a live gateway holds is copied once it has taken twice what it would take elsewhere, or 5 s. A phone learns that time from a probe of the gateway that would get the copy.
It sends the probe one round trip before it would have copied, so asking costs no time. No message changed.

We first meant to let the holder say whose fault its lateness is. But it cannot know: its batches are as late behind its own bad link as behind a slow leader.

## In virtual time

`races.rs` of `tally-client` prints these, for 4,000 phones. Its gateways report the ledger's lateness as they see it, in both columns. Waits are in ms.

| Scene | Before: p99; longest | Datagrams | Proofs | Now: p99; longest | Datagrams | Proofs |
|---|---|---|---|---|---|---|
| Calm | 585; 601 | 3.0 | 1 | The same | | |
| A region goes | 1,260; 1,463 | 3.7 | 1 | The same | | |
| The ledger is late by 600 ms | 1,422; 1,482 | 4.4 | 1.004 | 1,421; 1,477 | 4.8 | 1 |
| By 1.5 s | 2,740; 2,825 | 9.1 | 1.80 | 2,730; 2,823 | 9.5 | **1** |
| It turns late by 900 ms | 1,842; 1,921 | 5.1 | 1.18 | 1,828; 1,931 | 5.3 | **1** |
| 600 ms, and gateways stall for up to 200 | 1,431; 1,536 | 4.8 | 1.062 | 1,432; 1,503 | 5.2 | 1.057 |
| 600 ms, and a region goes | 2,529; 3,029 | 5.6 | 1.002 | 2,569; **3,636** | 6.0 | 1 |
| One gateway takes 3 s more | 1,620; 1,893 | 4.4 | 1 | 1,624; 1,893 | 4.7 | 1 |
| The same, and it blames the ledger | 2,079; 2,326 | 3.8 | 1 | 2,077; 2,127 | 4.2 | 1 |
| A region holds its payments for good, and the ledger stops for 0.9 s | 2,003; 2,127 | 6.2 | 1 | **2,679; 3,399** | 7.2 | 1 |

**It saves proofs and no packets.** And a gateway that fails while the ledger is late too is left later, since a blind copy used to rescue those payments.
The last row is harsher than life: a real gateway that is cut off gives its jobs back after about 1.2 s.

## In the simulation

`overload country lags hands-over slows stalls`, seeds 0 to 2, with the gate as it was in the country's run. The second program also had three unrelated changes to gateways' jobs.

| Clients | Payments got, in the worst 10 s | Proofs for a commit, over the spike | Datagrams in, for a commit | Calm after the fall |
|---|---|---|---|---|
| Before | 69, 68 and 68% | 1.21, 1.20 and 1.22 | 5.2, 5.7 and 5.1 | 0 s, 2 s and never |
| Now | **84, 84 and 84%** | **1.05, 1.08 and 1.06** | 4.3, 4.4 and 4.0 | **Never, in all three** |

The scene watches only 10 s after the fall. In the seed that we looked at, two later seconds had a p99 of 1.06 and 1.2 s, while the ledger worked off claims. We did not trace that.

## What lost

| Try | What it did |
|---|---|
| Ask at 0.65 s, whatever the holder says | A gateway that blames the ledger costs 450 ms less. But 6.2 datagrams in place of 4.8 at 600 ms, for every payment of an overload |
| Ask again only when the other's delay has passed twice over | 8.0 datagrams in place of 9.5 at 1.5 s. But a stop that ends at once would go on excusing the holder for as long again |
| Give a probe's answer up to 500 ms more while the ledger is late | 1.052 proofs in place of 1.062 with stalls, and 480 ms more at a dead gateway |
| Send copies in the background class. Not built | Retries have about the claims' share of a closed gate, so a dead gateway's payments would wait with those |

## Refused claims: nothing built

Claims were refused 150,000 times a second after the spike, and we took that for wallets that ignore their pause. By the code they keep it, and the gate draws it from 15 to 30 s.
The spike left about 2.8 million claims, and [a model](ask-before-copying.py) of those alone gives that rate.

| Each further refusal makes the pause | Most refusals a second | 99% of the backlog is gone after |
|---|---|---|
| The same | 147,000 | 47 s |
| Twice as long, up to 120 s | 108,000 | 102 s |
| Three times | 97,000 | 81 s |

A third fewer refusals is not worth twice the wait.

## The loss of the leader's region: nothing built

`causes_as_a_region_goes` adds each cause by itself. We chose the times of a far majority to resemble the run's, so the agreement is no proof.

| Cold p99, ms | The 10 s from just before the loss | While it is gone |
|---|---|---|
| No fault | 655 | 650 |
| A third of the gateways are dead | 1,238 | 841 |
| The majority is far | 815 | 828 |
| Both | 1,493 | 980 |
| The majority is far, and receipts stop for 0.9 s | 1,361 | 809 |
| All three | 1,505 | 971 |
| **Measured; the target** | **1,612; 1,500** | **975; 800** |

A cold phone does try a dead gateway first, one time in three, since nothing has told it. It turns to the second after a round trip and 30 to 70 ms, which adds about 150 ms to the p99.
Only a request to two gateways at once would save that, and the far majority alone is over the target. At the loss, an earlier probe could save up to 140 ms, for 2.4 more datagrams in every calm payment.

**Listeners.** 98% of that run's were in the background, where [a dead gateway is found within 130 s](background-listeners.md), or when the owner looks. Most owners look within 3 s, and a tenth within 60.
That fits the p99s of 3.7 and 29 s. The figure did not tell them from those who expect money, so the run says nothing of the latter.

## A phone that can prove, and opens again after `accepted`: nothing built

It builds the payment anew, and the ledger holds that back behind the first one's reservation. The cure is to keep the signed witness in the wallet's file, and to prove that very intent.
