# Sessions without HTTP/2, and what a connection may hold

## The problem

- A listening wallet cost its gateway 76 KB ([connections.md](connections.md)). Half a million of them need 20 KB.
- Three 8 MB messages of empty calls took a gateway from 100 MB to 1,650 MB. An empty call is 2 bytes on the wire and hundreds once decoded.
- Nothing told a handler that a caller had gone, so abandoned reads were still answered.

## Sessions straight over TLS

h2 allocates a 16 KB write buffer for each connection, and tonic 8 KB each way for each stream. A session also took three tasks.
We read that in their source and did not try to tune them, since those alone pass the target.

A session is only length-prefixed messages, so Tally's own clients now write them straight on TLS, under another ALPN name on the same port. One
task does a connection's work, and it holds no buffer while idle. gRPC is still served, by the same code, for other languages and old gateways.

| `tally bench-connections`, one run | Before | Sessions | And 4 threads in place of 32 |
|---|---|---|---|
| Connections | 15,000 | 8,000 | 15,000 |
| Memory for each listener | 77 KB | 18 KB | 13 KB |
| After three rushes of redials | 90 KB | 22 KB | 13 KB |

The last step changed two things, so part of it is fixed cost spread over more connections. A counting allocator showed 9.3 KB live in Rust, of which
4 KB is rustls's read buffer. The price is that a new client cannot call an old server.

## Bounds

| Option | Verdict |
|---|---|
| Limit the calls in a message | Breaks documented clients, and leaves lists inside a call, and 1,024 unary streams of 8 MB each |
| A checking codec under tonic | Stops the growth in decoding, but tonic has buffered each stream's message before the codec sees it |
| Read the bytes ourselves, one call at a time | Built. The unary methods become a table of twelve names |

The same three messages now take a gateway from 39 MB to 93 MB. A request is copied out of its message, or a small held call would pin 8 MB.
A reply counts until the transport drops its bytes. A connection past its rate is no longer read, which replaced both the gateway's refusals and
the client's pacing that worked around them.

## Wake-ups

All of this was measured with development builds at a load of 40 to 80, where the machine batches by itself. Trust the counts more than the cores.

| Change | Load | Gateways: cores; switches/s; writes/s | Replicas: the same |
|---|---|---|---|
| 32 runtime threads | 1,600 transactions/s | 0.60; 6,200; 5,500 | 0.74; 17,300; 3,700 |
| 4 threads | The same | 0.60; 4,900; 5,000 | 0.79; 15,100; 3,500 |
| Write at once, two runs | 30,000 reads/s | 1.24, 1.62; 12,200, 14,800; 12,800, 15,500 | 1.22, 1.53; 12,200, 13,900; 8,100, 10,100 |
| Gather for 1 to 2 ms when busy | The same | 1.19, 1.24; 10,100, 9,900; 7,300, 7,300 | 1.17, 1.22; 9,500, 9,400; 5,700, 5,600 |

Fewer threads cut switches by a seventh to a fifth, and showed no gain in CPU. Gathering halves a gateway's writes, and the payments' p99 did not move
(505 and 496 ms, then 488 and 492). At 1,600 transactions/s no link was busy enough to gather. Sockets also read 64 KB ahead of rustls, which asks for
4 KB a time. We did not measure that apart.
