# A shop's pair of servers

## The problem

A shop that ran two `serve` for one account got two rivals. They raced for the nonce, and each posted every webhook. They also disagreed about requests, since the ledger knows nothing of one until it is paid: an id could have two amounts, or be expired on one and open on the other.

## Options

| Option | Verdict |
|---|---|
| Share only the ledger | [Taking turns](taking-turns.md) ends the races for claims. But each payment from the idle server still wastes a proof, and requests stay apart |
| Write requests and the webhook's cursor to the ledger | A proof for each link, and no link while the pool is down |
| One file on a shared disk | SQLite's locks are not safe there, and the disk is then the one thing that can fail |
| Raft among three servers | It would never have two leaders. But it takes a third machine, and two leaders cost no money here, since the ledger pays a key once |
| **A leader, and a follower that forwards to it** | Built |

The follower gets its money and history from the ledger, like any device. Only two things travel between the servers: the requests, before their links are given out, and the webhook's cursor, five times a second.
The receiver of requests keeps the cursor, so a server with an empty or old file is sent what it lacks with no special case.

## Details that mattered

- Heartbeats and copies are separate calls. A heartbeat never touches the wallet's file, so a long write cannot start a take-over.
- A leader that was paused would have answered `not_found` for a request that its partner made meanwhile. Its lead lapses 1.5 s after its last answered heartbeat began, and a time-out that ends far too late does not count as the partner's failure.
- The follower does not repeat a POST that may have reached the leader. With `again`, a repeat would be a later try, which could pass over a cancel.
