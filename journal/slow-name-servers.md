# Looking names up outside the time-out

## The problem

Nine nodes ran in a network namespace with two name servers, and the first went silent. Each look-up then took the resolver's usual 5 s.
After a drop of all links for 3 s, 675d7b9a made no block until that name server came back: `status --wait 40` failed, and a payment ended as unknown after 30 s.

The look-up was inside the time-out on connecting, which is 1.25 s between servers. Each attempt threw its look-up away and began another.
Three dialers had that fault, each with its own code: the client's, the pool's and the one that reads a node's status.

## Options

| Option | Verdict |
|---|---|
| A longer time-out | It is what finds a dead server inside 2 s |
| Only move the look-up out of it | Every reconnection would cost 5 s, and none would work with both name servers down |
| A resolver library that races the name servers | It would pass over `nsswitch.conf` and a phone's own resolver, and not help with all of them down |
| Always use earlier addresses at once, and refresh behind | The first connection after a move would always fail, even with sound name servers |
| Wait 100 ms for the look-up, then use earlier addresses (RFC 8767) | Chosen |

Only the last was built. [names.rs](../crates/net/client/src/names.rs) has one entry for each host in the process, and at most one thread looks it up.
An old address is safe to try, because a server is trusted for its keys alone. Even "no such name" keeps the earlier addresses, since a name server that has lost its zone says that.

## Figures

Single runs of a development build on four busy cores, with the first name server silent:

| | 675d7b9a | After |
|---|---|---|
| `status --wait` after the links drop for 3 s | Fails after 40 s | Passes after 2 s |
| The same after a follower restarts | Not run | 5 s, its first look-up |
| A payment after the leader is killed | Not run | 0.2 s |

## Traps

- The time to connect is a phone's first sample of its round trip, and it included the look-up. A slow name server would have been stored as a round trip of 5 s.
- A link that waits for a name must still be late, so that its calls try other gateways. It only must not be dead.
- Python forks. A child inherits the note that a look-up is running, but not its thread, so the note holds the process's id.
- Each wallet command is a new process, so the addresses also go in the wallet's file. They are sorted there, or a name server that rotates its answers would cost a write each time.

Servers store no addresses, so one that restarts with every name server down waits for one.
