# The gateway

This is version 1's gateway. [gateway-table.md](gateway-table.md) says what replaced it.

## One stream for many calls

A core serves tens of thousands of unary gRPC calls a second, and the ledger's target is 400,000
submissions. So every call can also ride on a `Session` stream, where one gRPC message carries whatever
is queued. Both forms reach one handler, and replicas serve reads through the same code. Handlers
take a responder instead of returning a future, so a forwarded read or a submission costs no task.

HTTP/2 keep-alives alone could not meet the 2 s bound for a paused server and also leave an idle
phone's radio asleep. A link pings only while it waits for a reply, and counts silence in ticks of its
own, not by the clock: a client that was itself frozen would otherwise blame the server on waking.

## Following every replica

Receipts come from a feed of each block's header and ids. With one feed, a paused replica costs a
time-out of at least two block intervals before the gateway can tell. A feed is 32 bytes a
transaction, 0.5 MB/s at peak, so the gateway follows all replicas and takes each block from the first.
Failover then costs nothing, and the feeds' heights say which replicas are fresh enough to read from.

## Verifying in batches

`cargo run --release -p tally-proof --example costs`, which d92b42f holds, on a busy machine, in µs a proof. Signing took 9.9.

| At once | No forgeries | 1% forged | 50% forged |
|---|---|---|---|
| 1 | 46.2 | 42.5 | 44.0 |
| 16 | 12.2 | 18.7 | 56.7 |
| 64 | 11.2 | 23.5 | 69.8 |
| 256 | 9.7 | 28.8 | 110.5 |
| 1,024 | 8.8 | 38.2 | 101.2 |

We expected to need batches of 256. Sixteen already gives most of the gain, because the proofs share
a key. So the gateway gathers for only 2 ms, which at peak is about 15 proofs, and batches grow by
themselves under load. A flood of forgeries costs at worst two and a half times single checks.

## Replays

Ordering first and judging later means that a valid proof can be put into the log again and again, at
no cost to whoever replays it, and blocks are kept for good. Asking a replica about every submission
would double the traffic. The gateway instead remembers 8 bytes of each id for a lifetime of blocks,
and asks only about those it has seen, or whose expiry has passed.

Copies in flight share one place in the log, unless their proofs have different keys. The first key
could be revoked before its batch is judged, and would then take the honest copy down with it.

## Overload

A transaction holds a permit from the door until a majority has stored its batch. When the leader
pushes back, the gateway keeps its batches and retries, the permits run out, and new submissions are
refused before they are decoded or verified. No verified work is thrown away.
