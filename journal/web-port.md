# How a browser reaches a gateway

## The problem

A browser has no UDP and no TCP, and trusts no private authority. Its calls must still pass the gateway's gate, and a CDN on the way must read nothing.

## What carries the calls

| Option | Verdict |
|---|---|
| gRPC-web | No. It needs a preflight, has no stream in both directions, and a proxy reads it |
| A WebSocket with plain session frames | No. A proxy would see accounts and mailbox tags, and could play both gateways of a cross-check |
| WebTransport | No. Common proxies do not pass it on |
| **A POST of the sealed packets, and the gateway's TLS inside a WebSocket** | Built. The client's machine and the gateway's intake are unchanged, and do not know a browser from a phone |

## Which port

The plan was a second port, with its own URLs in a file beside `client.json`. Then we saw that the accept loop already peeks at each connection's first byte, and that a TLS hello begins with `0x16`.

| | A second port | **The public port** |
|---|---|---|
| New settings | A listener in `node.toml`, which 0.6.0 refuses; a port in `tally init`, `tally up` and the chart; a file of URLs | None, but for the list of proxies |
| Places and the pacing of accepts | A second set, or one shared by hand | The same |
| Can be turned off | Yes | No. It takes only what the port took already, but hyper's HTTP/1 parser now faces everyone |

## A POST is not a socket

A phone asks whether its call is still under way with a probe from the same socket, and the answer goes to that socket. In a browser each probe is another POST, often on another connection.
If every POST waited for the reply, a slow payment's probes would fill the browser's six connections to a host. So a call's oldest POST waits, and the others end with their acknowledgement.
The packet's own count of copies says which POST an acknowledgement is for. Sent to all, it would be counted twice, and would spoil the measured round trip.

## Left as it is

- A connection that carries POSTs has its place under the proxy's address, since it serves many callers. Only a session moves to the forwarded address.
- A reply to a POST is held to three times its request, as for UDP, although TCP has proved the address. A large read therefore takes the session.
- The port's capacity in POSTs was not measured.
