# One health rule, named time-outs, and one dispatcher

## Health

"Far worse than the best for a while, then rest" stood five times. The five differ in what they measure and whom they compare with: a phone with payments' quartiles,
a replica with a majority on four delays. One component that held all peers would have needed a parameter for each difference. `tally-health` holds only what was the same:
the margin, evidence that leaks, a rest that doubles, and silence. Its owner says how much time each look stands for, so a frozen owner blames nobody.

The pool's "6 of the last 16 pings" became evidence that a ping in time lowers by a third of what a late one adds. With equal weights, a machine that stands still for 90 ms in every 100
would, by our calculation, have taken over 2 s to show.

## Time-outs

Most constants that named the stall target were only borrowing its 2 s. They now derive from five causes: a slow answer, an election, a restart, a passing trouble and the life of a reading.
No value changed. What still names the target either finds a fault or reports that the target was missed.

## The hub

The dispatcher was a generic scheduler inside a hub that spoke the links' messages. A job sat in the hub's parked table or the scheduler's, a prover in one table of each, and every output was translated once.
Now there is one table of each, and waiting for an anchor is a stage of the job. The scheduler's 53 tests keep their assertions, and speak the real messages to provers and gateways, as `tally pool-sim` does.

The merge removed only 213 lines of source. We had hoped for far more: the two halves did different work, and what they shared was the glue. That figure includes the new rule for silent provers. Deleting `lab/first-packets` removed 466.

The gateway's link keeps its own table of jobs, so that a dispatcher's failure never shows in the gateway's rules. Each side handles copies and rivals, but not the same rule: the gateway decides what callers are told, and the dispatcher the order of the queue.

## Framing and gathering

| What | Result |
|---|---|
| The pool's links | tokio-util's `LengthDelimitedCodec`, with the same bytes |
| Wallets' sessions | They keep their 35 lines. That codec reserves a frame's whole length on reading its prefix, so five bytes from a stranger would claim 8 MiB |
| The gateway's spacing of commands and reads | Gone. Its home thread's turns already gather them |
| A busy session's pause | Stays, for the threads that have no turns: replicas' and merchants' |

The first and third rows removed 88 lines. In three alternating runs of the evening peak the servers took 208, 206 and 189 µs a transaction before (e6726a4) and 204, 213 and 200 after (407c0c0),
of which the gateways 68, 70 and 64 against 69, 72 and 68. The p99 was 518, 513 and 510 ms against 512, 512 and 510.
