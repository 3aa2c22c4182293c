# Saying whether payments work

## The problem

`tally status` asked each node whether it was ready, and passed when all said yes. With every prover dead it still passed, because a
scaler's provers are not listed nodes. It also passed while a leader with a slow disk closed empty blocks and nothing committed.

## Options

| Option | Why not |
|---|---|
| Make a real payment from `tally status` | It is the truest test. But a monitor's folder would need an account and a key, and each look would add a transaction to the chain for good |
| Alert when the rate of receipts is 0 | A quiet network at night looks the same as a stuck one |
| Have a gateway call itself unready when receipts stop | A load balancer would then drop every gateway during an outage, which is when they should hold their calls |
| **Each gateway reports how long it has held payments with none completing** | Chosen. It is 0 when idle, so it cannot show a fault that no payment has met yet |

That gap is covered by three checks which need no traffic: a majority of replicas with a leader, a gateway that serves, and a ready
dispatcher with slots. They are tried in that order, since a stalled chain also makes the others look ill.

## A wrong guess

The first version counted slots at every dispatcher. In the first run of version 2 the dispatchers had provers but had been refused the
chain by the replicas, so they proved nothing, and the line read "Payments work". Only ready dispatchers count now.
