# Paths that drop large packets, and balancers that hide a hung gateway

All figures are from single runs of real processes in network namespaces, with a development build on four busy cores.

## Large packets

Behind a router that dropped packets of over 1,400 bytes, 675d7b9a's `restore` was still running after 150 s, with a time-out of 30 s.
Each new session shook hands, which ended the client's count of silence. The wallet's short question for the newest block got through, which it took to mean that the pool was busy.

| Option | Verdict |
|---|---|
| The kernel's own probing, `tcp_mtu_probing` | It is the sender's setting, for a whole machine, and a wallet cannot set it |
| Small writes | TCP joins them again when it repeats them |
| Find the hole, and then send smaller packets | Every command is a new process, and would pay for the finding |
| Always ask for segments of 1,200 bytes | Chosen for phones. It is what QUIC and our datagrams assume, and headers take 0.7% more of a link |

`TCP_MAXSEG` is told to the server in the first packet, so it binds replies too, and works with gateways of any release.
A link whose connection ends in silence steps down once more. Servers' links do not, since they would keep small packets after any pause of a peer.

| The router drops | `pay` | `claim` of 30 notes | `restore` |
|---|---|---|---|
| Over 1,400 bytes | 0.2 s | 1.8 s | 1.2 s |
| Over 900 bytes | 10.4 s | 1.4 s | 2.4 s |
| All after a connection's first 4,500 bytes | 0.1 s | Names the path after 35.5 s | Names the path after 30.8 s |

The first row is the gain of the fixed limit alone, and the second that of the step down. The 10.4 s match the time after which a silent connection is given up.

### Naming the cause

The mark of such a path is that a session which opened *after* one fell silent falls silent too. In an outage none opens.

Our first rule stopped a wait once that had lasted for the time-out with no answer from the ledger. It passed its tests, and failed on the third row:
`restore` ran for 150 s, and `claim` blamed the pool. We read two causes in the code. The first packets of the same reply came on every new session, and counted as progress.
And the wait for a proof has its own clock, which could end first. A reply now counts only beyond where it last stopped, and that clock names the path when the mark is there.

## A hung gateway behind one address

A balancer accepts a connection for a gateway that is stopped. With one address the client had nowhere to copy its call, and waited until the connection was dead.

| Four payments through a TCP balancer that tries the stopped gateway first | Calm | One of two gateways stopped |
|---|---|---|
| 675d7b9a | 0.3 to 0.6 s | 10.9, 10.2, 10.1, 10.0 s |
| Further connections race the silent one | 0.3 to 0.9 s | 1.0, 2.9, 1.3, 1.0 s |

We did not trace the 2.9 s. Other networks and tests shared the cores.

Weighed and left:

- **Giving the connection up sooner** would cut off a phone on a slow link.
- **Listing the address twice** would reuse the copying of calls. But the wallet would take one gateway's two answers for a check at two gateways.
- **Racing on every link** would also shorten the 10.4 s above. But it would add handshakes from every phone just when all gateways are slow.

An open session is replaced only once in 30 s. A proxy may hold a long reply back for seconds, and that reply would otherwise start again for ever.

## Two limits that had been eased

[A review](changed-tests-5.md) found two tests whose limits had been fitted to the product. Both are strict again, and pass.

| Test | Eased to | Now | The change |
|---|---|---|---|
| A phone with two addresses, on a path for only the smallest packets | 11 s | 3 s | A call that leaves one gateway's silence dials the next with the smallest packets. It opens no further connection, which [an earlier try](doors-that-wake.md#what-failed) did, so a slow link gets no more handshakes |
| 2,000 subscriptions leave a dead gateway | 4 s | 2 s | Subscriptions have a pace of their own, 5,000 a second. The slow pace is for calls that an outage piles up, and a wallet has only one subscription |

A quiet back end's other waiting calls still leave at about 500 a second.
