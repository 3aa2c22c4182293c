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

The aim was 90% of the limit at twice the limit. On the whole path, with the gateway's own threads as the narrowest stage, we have about 80% at 1.2 times.
The rate holds at first, and sags once the first deadlines pass. Each payment that was shed must then learn its "never" from a replica, and relaying that
costs the gateway's one thread nearly as much as a payment.

Pinned to one core and offered 2.4 times its limit, a gateway fell to under a fifth of it, in the third version. A refusal costs it 3.5 µs against 40 for a payment,
so the floor there is about 85% even if nobody retried or asked. Two things would help: answering "never" for a passed deadline from the gateway's own copy of the
accounts, and running sessions at a lower priority than the feed and the pool's links.
