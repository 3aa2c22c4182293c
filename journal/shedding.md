# Shedding an overload

## The problem

Three gateways that carried 109,000 transactions a second committed 63,000 to 72,000 when offered more. The only brake was to refuse
jobs once proofs had waited 30 blocks for credit, and nothing at all watched the gateway's own threads or its link to the pool.

## The rule

A limit on jobs in flight would refuse payments after every election, and would shrink to nothing on a ledger that is merely slow. So
the gateway looks for a **queue that stands**, as CoDel does: the least that waited in each of six ticks, counted in time at the rate at which jobs
leave. It then lets jobs in at that rate, corrected to keep 200 ms of queue.

## What we got wrong, in order

Two gateways on separate 4-core virtual machines, with two dispatchers and timer provers, carry about 90,000 payments a second. Each row is
one run of 25 to 35 s, with a give-up time of 8 s. The rates are the gateways' own counts. The generator ran late in the one that was audited, so these show
the shape and no more.

| Version | Offered | Committed a second | What was wrong |
|---|---|---|---|
| Watch only the credit and the verifiers | 80,000 | Fell to under 10,000 | It never shed. Jobs piled up on the way to the provers, and after 1 s each was checked, copied and hedged as well |
| Also count jobs that the pool has neither proved nor queued; refuse a back end's flood before decoding it | 110,000 | 20,000 to 80,000 | A full gateway found itself slower than the other and sent all its wallets there, in turn. And shedding ended as soon as the queue had drained, with the crowd still at the door |
| A gateway at full stretch is not ill; shed until nobody is refused; count the wait for the machine | 110,000 | 47,000 to 93,000 | Payments past their deadline used up the allowance, and a wallet that asked for an outcome was told to stay away for up to 10 s. 2,291 learned theirs late |
| **Mend those two** | 110,000 | 49,000 to 89,000, mean 73,000. Shedding ended 2 s after the load fell | Not audited |

With proved transactions alone (`bench-ledger`), the same gateways committed 133,600 a second at their limit, and **135,100 when offered 274,000**, with a clean
audit. In virtual time, with the credit or the link to the pool as the narrowest stage, twice the limit keeps 95% of it and wastes no proof.

## What is not met

The aim was 90% of the limit at twice the limit. The whole path does not meet it. The rate holds at first, and sags once the first deadlines pass. Each payment
that was shed must then learn its "never" from a replica, and relaying that costs the gateway's one thread about as much as a payment.

| With the last version above, one run each | Limit | Offered | Committed a second |
|---|---|---|---|
| 2 gateways | About 90,000 | 110,000 | About 80% of the limit |
| 8 gateways, 6 dispatchers and 3 replicas of 8 cores | About 180,000 | 290,000 | 130,000 to 170,000 for 10 s, then 27,000 to 110,000. 279,000 outcomes were learned late, and the generator ran late |

The same 8 gateways carried 150,000 a second calmly, at a mean of 360 ms from call to receipt. That run was not audited.

So a gateway now answers one "never" itself: the deadline has passed at a fresh tip, and its own copy shows the account short of the nonce. That is the very rule that a
replica applies, on the same facts. A transaction that consumes notes still goes to a replica. **This has not been measured on separate machines.**

Pinned to one core and offered 2.4 times its limit, a gateway fell to under a fifth of it, in the third version. A refusal costs it 3.5 µs against 40 for a payment,
so the floor there is about 85% even if nobody retried or asked. Running sessions at a lower priority than the feed and the pool's links is the next thing to try.
