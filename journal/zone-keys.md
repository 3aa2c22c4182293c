# One datagram key for the gateways behind a balancer

## The problem

A phone seals its datagram to one gateway's key. A balancer with six gateways behind it picks another five times in six, and the call then needs a session, which takes three round trips.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A gateway passes the datagram to the one that has its key | It adds a hop, and fails with that one gateway, which is what the balancer was to hide |
| The balancer routes by a key's id | Common balancers route only by address and port |
| One key for the network | One stolen folder would open every zone's recorded datagrams |
| A zone's key in the charter | It would be renewed with the others. But it changes a signed format that wallets of 0.4.0 read |
| **A file, `balancer.key`, and a `client.json` that lists the balancers** | Chosen. Wallets need no change |

## What it costs

Each gateway keeps its own record of replays, so each of a zone's can answer a recording once. The operator must renew the key by hand after a theft.

## What was checked

[A test](../crates/cli/tests/end_to_end/balancers.rs) sends a phone that holds only the zone's key to each real gateway in turn, and counts no handshake. No real balancer has run.
