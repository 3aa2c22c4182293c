# A payment in a cold phone's first packets

## The problem

A phone whose app had just opened took five round trips to pay: TCP, TLS, the session, a header and the payment. Version 2
removes the header. This entry is about the other three.

## What we compared

`lab/first-packets` (last in commit 447d41e) makes 4,000 new clients, 100 a second, with round trips of [50, 200] ms. Each sends 1,000 bytes and gets 1,000 back
after 215 ms and the next 125 ms block. A TUN device delays and loses every packet, TCP's included, at a 1,500-byte MTU. The clients are new
objects in one process, so process start is left out for all. These are single runs of a development build, on 32 cores at a load
of 40 to 80. Trust the waits to about 30 ms, and the CPU only as ratios.

| Way | p50, p99 ms | With 2% loss each way | With UDP blocked | Bytes, with IP | Gateway CPU, µs |
|---|---|---|---|---|---|
| **Sealed datagram, with TCP beside it** | 342, 511 | 342, 527 | 404, 747 | 3,800 | 305 |
| TCP and TLS alone | 450, 953 | 460, 1,605 | | 3,880 | 634 |
| QUIC (quinn) from a new process | 399, 734 | 401, 985 | 743, 1,245 | 6,680 | 993 |
| QUIC with a ticket, after the gateway's restart | 396, 727 | 400, 961 | | 7,080 | 974 |
| QUIC with a ticket that the gateway remembers | 341, 502 | 343, 767 | | 6,020 | 900 |

QUIC was given the true round trip as its first guess, no MTU probes, and 300 ms before TCP was tried. Starting TCP at once would
give it TCP's figure when blocked, at two handshakes for every phone. The last two rows keep tickets in memory, which flatters it: rustls cannot save one.

We chose the datagram. QUIC's best case only ties it on a clean link, and a restart or a new process takes that case away. The price is
a format of our own, and no forward secrecy for what a gateway sees.

## What each part gains

**Sending a receipt twice.** A stateless gateway cannot repeat a lost reply, and a phone cannot tell one from a slow proof. A request may
be answered with three times its bytes, and two receipts fit. We think this is most of why loss costs the datagram 16 ms at p99 and QUIC 265.
We did not measure it apart.

**TCP as the clock.** The connection opens beside the datagram. Its answer shows the round trip, so an acknowledgement that has not
come by then is lost or blocked. No time-out is guessed, and an unused connection costs the gateway one accept.

**A head start in the TLS hello.** With UDP blocked, three round trips gave a p99 of 949 ms, against a target of 900. The payment now rides
in the hello as ALPN names, so the proof is made during the handshake: 747 ms, and 720 once the phone remembers the block. A prefix before TLS would
be simpler, but we expect networks that block UDP to be the ones that inspect port traffic. It costs a second copy of the payment.

## What we got wrong

- **Our first QUIC figures were unfair:** a p99 of 1,125 ms with no loss. The device gave each packet its own timer task, which reordered
  bursts, and QUIC rightly took that for loss. Its loss counter showed it. Before that, an endpoint for each phone took 3 MB and stalled the run.
- **Repeating on a timer ruins a slow link.** With a 3 s round trip not yet measured, one payment moved 18,450 bytes and was served four times: it
  was repeated, then copied to each gateway, then sent by TCP. Now a repeat needs TCP's evidence, and a copy that flees silence goes by TCP only, so
  its bytes leave only if that gateway answers first. It is 5,900 bytes, served once.
- **A proxy accepts at once,** so its quick answer looked like proof that the datagram was lost, and every payment made a needless
  handshake. An answer far quicker than the stored round trip now shows nothing.
- **Our certificates were P-384,** which is rcgen's default. A profile showed it. New ones are P-256.

## One key for each gateway

It derives from the gateway's signing key. So old node folders need no new file, a stolen key opens one gateway's traffic, and a recorded
request cannot be replayed at another. A key for the whole network would work behind a load balancer, which this does not.

## Fuzzing

libFuzzer ran `lab/fuzz/coverage` for four minutes a target: 5.9 million messages checked against prost, 1.7 million sessions and
0.96 million sets of packets. It found nothing. The client's handling of a dishonest gateway's packets is fuzzed only as far as the decoders.
