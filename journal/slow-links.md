# Slow links, silent servers and slow gateways

## The problem

Nobody could pay over a round trip of 1.3 s, and a large message on a slow link was killed for ever. A link took only a whole message for
life, and HTTP/2's ping waits behind the data. Yet a paused server must be left within a second. Wallets also never left a gateway that was slow
but alive, and a lost gateway's wallets all went to one neighbour.

## Late is not dead

One time-out cannot serve both needs, so there are two. A late link has its calls copied to the next server, and whichever speaks first keeps them.
A wrong guess costs one hello. Only ten seconds with no byte ends a connection.

## Seeing an upload move

| Option | Verdict |
|---|---|
| Allow time by size, at an assumed rate | What we had. At 64 kbit/s a 3 MB witness earns six minutes, in which a dead server goes unnoticed |
| Watch the kernel's send queue | Not built. A proxy hides megabytes, and a frozen server's kernel still acknowledges |
| HTTP/2 pings from the receiver | hyper sends one at a time, and its answer waits behind the upload |
| The receiver writes a filler while bytes arrive | Built, once, for sessions and gRPC. On HTTP/2 it is a frame that every peer must ignore |

Bytes moved by the real wallet with 200 notes, through a proxy that buffers everything:

| Link | Read the mailbox | Claim | Pay | Restore |
|---|---|---|---|---|
| 200 ms | 87,365 | 165,067 | 2,285 | 99,032 |
| 3 s and 64 kbit/s | 91,953 | 168,349 | 2,287 | 101,423 |
| The same with UDP blocked | 88,688 | 165,846 | 3,734 | 99,384 |

With UDP blocked a payment wastes its datagram and adds a handshake, on a link of any speed.

**Wrong at first.** A link earned time for all bytes written since the server was last heard. On a busy link those pile up behind a frozen
server, which was then found in 5.1 s and not 1.1 s. Only the largest call earns time now, at the measured rate. The smoothed round trip was also too slow
to follow a change of network, so a sample four times off now restarts it.

## Leaving a slow gateway

A client that carries many wallets compares the gateways' receipts, in windows of at least 16 payments and 250 ms. A lone phone has nothing to
compare, so it relies on copying an overdue payment, and on a gateway that knows it is unwell sending it away.

- Comparing medians moved wallets when all gateways were slow together. As a general delay ends, quick and slow payments finish side by side,
  and a median falls on either side by chance. Now a gateway's quickest quarter must be slower than the best one's median.
- We did not build probing with copies. A copy costs a proof, and the two share one commit, so the slow gateway would look well. It gets 1/64 of its wallets back
  instead, doubling each second. In the unit tests' model, a gateway that stays 150 ms slow carries under 0.5% of the payments.
- An overloaded gateway answers pings slowly too, which lengthened the time before its payments counted as overdue. A shared link now goes by its least round trip.

Before that last change, one run of `gray-faults.toml` gave a p99 of 2,402 ms in the first 10 s of a `slow` gateway and 608 ms after, where calm was 536.
