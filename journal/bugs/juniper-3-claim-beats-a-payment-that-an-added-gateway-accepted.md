# juniper-3: a claim beat a payment that an added gateway had accepted

**This is open. No fix was built, for lack of time to test one.**

## Found by

A model that tested the fixes for `accepted`. It is a part of [beacon-2](beacon-2-claim-takes-an-accepted-payments-nonce-when-gateways-restart-a-few-seconds-apart.md) that its fix missed.

## How it showed

A gateway was added with `credential issue gateway`, and accepted five payments. Gateways and replicas were killed and restarted, the added one 10 s late. Each account's other device sent a claim meanwhile, and all five claims won. With a gateway that `init` had made, the claims waited.

## Cause

By reading: a gateway waits only for the journals of peers that it has met, in its `node.toml` or in a roster. Rosters are in the replicas' memory, and forget after 20 s. So the restarted gateways did not know that the added one existed. They could also say `accepted` without it.

## Options

| Option | What it needs |
|---|---|
| Count the charter's `added_gateways` as unknown journals | An entry has the wallets' address and a datagram key, and no index, while peers are known by index. Bulletins would have to carry the key, and those of 0.5.0 do not. Word that a journal is settled would have to name keys too, or a gateway that was issued and never started would end `accepted` for an hour after each restart |
| Keep the peers that were met on disk, beside the journal | It reuses every rule, since a promise is made only once each running gateway has met its maker. It misses a gateway that was down meanwhile or has a new disk. Revoked gateways must leave the list, and a drill's copy must not dial the original's |

The second looks smaller. The last change to these rules caused [juniper-1](juniper-1-one-gateway-that-restarts-without-the-replicas-stops-claims-and-accepted-everywhere.md) and [juniper-2](juniper-2-short-cut-while-a-gateway-is-stopped-ends-accepted-for-an-hour.md), so either needs tests of what it costs beside an absent gateway.

## Test

The case among the known issues.
